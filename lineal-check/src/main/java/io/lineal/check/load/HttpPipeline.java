package io.lineal.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.Address;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A blocking HTTP/1.1 connection. The JDK's client does not pipeline requests. */
final class HttpPipeline implements Closeable {
  /** {@code isLast} is true if the server will not read the later requests. */
  record Reply(int status, byte[] body, boolean isLast) {}

  private final Socket socket;
  private final InputStream input;
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();

  HttpPipeline(Connector connector, Address address, Duration timeout) throws IOException {
    socket = connector.openSocket(address, timeout);
    socket.setSoTimeout((int) timeout.toMillis());
    input = new BufferedInputStream(socket.getInputStream());
  }

  void addRequest(HttpRequest request, byte[] body) {
    URI uri = request.uri();
    List<String> lines = new ArrayList<>();
    lines.add("%s %s?%s HTTP/1.1".formatted(request.method(), uri.getRawPath(), uri.getRawQuery()));
    lines.add("Host: " + uri.getRawAuthority());
    lines.add("Content-Length: " + body.length);
    request.headers().map().forEach((name, values) -> lines.add(name + ": " + values.getFirst()));
    unsent.writeBytes((String.join("\r\n", lines) + "\r\n\r\n").getBytes(UTF_8));
    unsent.writeBytes(body);
  }

  void sendRequests() throws IOException {
    unsent.writeTo(socket.getOutputStream());
    unsent.reset();
  }

  Reply readReply() throws IOException {
    int status = Integer.parseInt(BlockingIo.readLine(input).split(" ", 3)[1]);
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String line = BlockingIo.readLine(input);
        !line.isEmpty();
        line = BlockingIo.readLine(input)) {
      String[] nameAndValue = line.split(":", 2);
      headers.put(nameAndValue[0], nameAndValue[1].strip());
    }
    byte[] body = new byte[Integer.parseInt(headers.getOrDefault("Content-Length", "0"))];
    new DataInputStream(input).readFully(body);
    return new Reply(status, body, "close".equalsIgnoreCase(headers.get("Connection")));
  }

  @Override
  public void close() {
    BlockingIo.closeQuietly(socket);
  }
}
