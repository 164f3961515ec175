package io.lineal.acceptance;

import com.sun.security.auth.module.UnixSystem;
import io.lineal.config.Address;
import java.util.List;
import java.util.Objects;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The status page in headless Chromium. */
final class StatusPage implements AutoCloseable {
  private final ChromeDriver browser;

  StatusPage(Address httpAddress) {
    this();
    browser.get("http://" + httpAddress + "/");
  }

  /** Opens the page of a secured cluster. The browser remembers the first URL's credentials. */
  StatusPage(Address httpAddress, String token) {
    this();
    browser.get("https://user:" + token + "@" + httpAddress + "/status.css");
    browser.get("https://" + httpAddress + "/");
  }

  private StatusPage() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Programs.findProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox"); // Chromium refuses to run as root without it.
    }
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(Programs.findProgram("chromedriver").toFile())
            .build();
    options.setAcceptInsecureCerts(true); // The browser does not have the test cluster's CA.
    browser = new ChromeDriver(service, options);
  }

  /**
   * Returns the text of each match of {@code selector}, in one step, as the page keeps changing.
   */
  List<String> readTexts(String selector) {
    return mapElements(selector, "element => element.innerText ?? element.textContent");
  }

  List<String> readTagNames(String selector) {
    return mapElements(selector, "element => element.localName");
  }

  List<String> readAttributes(String selector, String name) {
    return mapElements(selector, "element => element.getAttribute('" + name + "')");
  }

  /** Returns the headline's problems after {@code statement} has changed the first {@code node}. */
  String findProblemsAfter(String statement) {
    return String.valueOf(
        browser.executeScript(
            """
            return (async () => {
              const { findProblems } = await import("/problems.js");
              const cluster = await (await fetch("/v1/cluster")).json();
              const node = cluster.nodes[0];
              const leader = node.replicas?.find((replica) => replica.leader);
              if (!leader) {
                return "the node leads nothing yet";
              }
              %s;
              return findProblems(cluster).join("; ");
            })();
            """
                .formatted(statement)));
  }

  boolean isVisibleAtPageEnd(String selector) {
    String script =
        "scrollTo(0, document.body.scrollHeight);"
            + " return scrollY > 0 && document.querySelector(arguments[0]).getBoundingClientRect().top >= 0";
    return Boolean.TRUE.equals(browser.executeScript(script, selector));
  }

  void reload() {
    browser.navigate().refresh();
  }

  void showDiagnosis() {
    browser.executeScript("document.getElementById('diagnose').click()");
  }

  void selectText(String selector) {
    browser.executeScript(
        "getSelection().selectAllChildren(document.querySelector(arguments[0]))", selector);
  }

  String readSelection() {
    return String.valueOf(browser.executeScript("return getSelection().toString()"));
  }

  void locateKey(String key) {
    WebElement input = browser.findElement(By.id("key"));
    input.clear();
    input.sendKeys(key);
    browser.findElement(By.cssSelector("#lookup button")).click();
  }

  /** Returns the console's messages, which include script errors and blocked scripts. */
  List<String> readConsole() {
    return browser.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  @Override
  public void close() {
    browser.quit();
  }

  private List<String> mapElements(String selector, String function) {
    String script = "return [...document.querySelectorAll(arguments[0])].map(" + function + ")";
    List<?> results = (List<?>) Objects.requireNonNull(browser.executeScript(script, selector));
    return results.stream().map(String::valueOf).toList();
  }
}
