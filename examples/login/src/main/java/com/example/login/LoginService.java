package com.example.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.VersionedRecord;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;

/** One site's instance of the service. Its only state between requests is the user's cookies. */
public final class LoginService implements HttpHandler {
  private static final int THREAD_COUNT = 16;

  private record Response(int status, String text) {}

  private final LinealClient client;

  private LoginService(LinealClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length < 2) {
      System.err.println("usage: login HTTP_PORT STORAGE_HOST:PORT...");
      System.exit(2);
    }
    int port = Integer.parseInt(arguments[0]);
    List<String> seeds = List.of(arguments).subList(1, arguments.length);
    LinealClient client =
        LinealClient.builder().seeds(seeds).timeout(Duration.ofSeconds(10)).connect();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/", new LoginService(client));
    server.setExecutor(Executors.newFixedThreadPool(THREAD_COUNT));
    server.start();
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      SessionCookies cookies = new SessionCookies(exchange.getRequestHeaders());
      Session session = cookies.openSession(client);
      Response response = computeResponse(exchange, new Accounts(session));
      cookies.saveToken(session, exchange.getResponseHeaders());
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      byte[] body = (response.text() + "\n").getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static Response computeResponse(HttpExchange exchange, Accounts accounts)
      throws IOException {
    String route = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    try {
      return new Response(200, runOperation(route, Form.readForm(exchange), accounts));
    } catch (HttpException e) {
      return new Response(e.getStatus(), e.getMessage());
    } catch (IllegalArgumentException e) {
      return new Response(400, "a parameter is malformed or too long");
    } catch (ConditionFailedException e) {
      return new Response(409, "the name is taken, or the account has just changed");
    } catch (RefusedException e) {
      return new Response(503, "nothing was changed; try again");
    } catch (UnknownOutcomeException e) {
      return new Response(504, "the change may have been applied; log in to find out");
    }
  }

  private static String runOperation(String route, Form form, Accounts accounts) {
    switch (route) {
      case "GET /privacy" -> {
        return accounts.getPrivacy(form.getParameter("name"));
      }
      case "POST /signup" ->
          accounts.createAccount(form.getParameter("name"), form.getParameter("password"));
      case "POST /login" -> authenticateUser(form, accounts);
      case "POST /password" ->
          accounts.changePassword(
              authenticateUser(form, accounts), form.getParameter("new_password"));
      case "POST /privacy" ->
          accounts.changePrivacy(authenticateUser(form, accounts), form.getParameter("privacy"));
      default -> throw new HttpException(404, "no such route");
    }
    return "ok";
  }

  private static VersionedRecord authenticateUser(Form form, Accounts accounts) {
    return accounts.authenticateUser(form.getParameter("name"), form.getParameter("password"));
  }
}
