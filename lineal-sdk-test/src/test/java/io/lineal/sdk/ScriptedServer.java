package io.lineal.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** Gives scripted responses, for sequences that a real cluster does not produce on demand. */
final class ScriptedServer implements AutoCloseable {
  static final String NODE_LIST = "200 {\"finalized\":true,\"nodes\":[]}";

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Queue<String> responses = new ConcurrentLinkedQueue<>();
  private final List<String> idempotencyKeys = new CopyOnWriteArrayList<>();

  ScriptedServer() throws IOException {
    server.createContext("/", this::sendResponse);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Each response is a status, a space and a body. */
  void addResponses(String... texts) {
    responses.addAll(List.of(texts));
  }

  boolean hasResponses() {
    return !responses.isEmpty();
  }

  List<String> getIdempotencyKeys() {
    return idempotencyKeys;
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      idempotencyKeys.addAll(
          exchange.getRequestHeaders().getOrDefault("Idempotency-Key", List.of()));
      String response = responses.remove();
      exchange.sendResponseHeaders(Integer.parseInt(response.substring(0, 3)), 0);
      exchange.getResponseBody().write(response.substring(4).getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
