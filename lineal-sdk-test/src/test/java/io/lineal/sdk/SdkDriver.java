package io.lineal.sdk;

import static io.lineal.sdk.JsonText.formatJson;
import static io.lineal.sdk.JsonText.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A process that calls one language's SDK. Methods and options have the Python SDK's names. */
final class SdkDriver implements AutoCloseable {
  enum Language {
    TYPESCRIPT("node", "typescript/driver.mjs"),
    PYTHON("python3", "python/driver.py");

    private final String interpreter;
    private final String script;

    Language(String interpreter, String script) {
      this.interpreter = interpreter;
      this.script = script;
    }
  }

  private final Process process;
  private final PrintStream input;
  private final AtomicInteger callCount = new AtomicInteger();
  private final Map<Integer, CompletableFuture<JsonNode>> repliesById = new ConcurrentHashMap<>();

  SdkDriver(Language language) throws IOException {
    process =
        new ProcessBuilder(language.interpreter, Packages.getPath(language.script).toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    input = new PrintStream(process.getOutputStream(), /* autoFlush= */ true, UTF_8);
    Thread.ofPlatform()
        .daemon()
        .start(() -> process.inputReader(UTF_8).lines().forEach(this::completeCall));
  }

  private void completeCall(String line) {
    JsonNode reply = parseJson(line);
    requireNonNull(repliesById.remove(reply.path("id").asInt())).complete(reply);
  }

  /** Returns the target of {@code connect}. */
  Target getModule() {
    return new Target(this, -1, Map.of());
  }

  @Override
  public void close() {
    input.close();
  }

  /** A client, session or iterator in the driver, with the options of the next calls. */
  record Target(SdkDriver driver, int handle, Map<String, Object> options) {
    Target withOption(String name, Object value) {
      Map<String, Object> extended = new HashMap<>(options);
      extended.put(name, value);
      return new Target(driver, handle, extended);
    }

    /** Returns an object with {@code result} or {@code error}. */
    JsonNode tryCall(String method, Object... arguments) {
      int id = driver.callCount.incrementAndGet();
      CompletableFuture<JsonNode> reply = new CompletableFuture<>();
      driver.repliesById.put(id, reply);
      driver.input.println(
          formatJson(
              Map.of(
                  "id", id,
                  "handle", handle,
                  "method", method,
                  "arguments", List.of(arguments),
                  "options", options)));
      return reply.orTimeout(SharedCluster.TIMEOUT.toSeconds(), SECONDS).join();
    }

    JsonNode call(String method, Object... arguments) {
      JsonNode reply = tryCall(method, arguments);
      assertThat(reply.has("error")).as("%s: %s", method, reply.path("error")).isFalse();
      return reply.path("result");
    }

    /** Calls a method that returns a client, session or iterator. */
    Target openTarget(String method, Object... arguments) {
      return new Target(driver, call(method, arguments).asInt(), Map.of());
    }

    /** Returns the error, which must be {@code expected}: its type, and its code if it has one. */
    JsonNode expectError(String expected, String method, Object... arguments) {
      JsonNode reply = tryCall(method, arguments);
      JsonNode error = reply.path("error");
      assertThat((error.path("type").asText() + " " + error.path("code").asText()).strip())
          .as("%s: %s", method, reply)
          .isEqualTo(expected);
      return error;
    }
  }
}
