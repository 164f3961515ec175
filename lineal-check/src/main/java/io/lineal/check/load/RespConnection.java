package io.lineal.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.Address;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A blocking RESP2 connection. Unlike stock cluster clients, it never repeats a command. */
final class RespConnection implements Closeable {
  record ErrorReply(String text) {}

  private final Socket socket;
  private final InputStream input;
  private long lastReplyNanos;

  RespConnection(Connector connector, Address address, Duration timeout) throws IOException {
    socket = connector.openSocket(address, timeout);
    try {
      socket.setSoTimeout((int) timeout.toMillis());
      input = new BufferedInputStream(socket.getInputStream());
      if (!connector.getToken().isEmpty()
          && sendCommand(List.of("AUTH", connector.getToken()))
              instanceof ErrorReply(String text)) {
        throw new IllegalStateException("unexpected Redis reply to AUTH: " + text);
      }
    } catch (IOException | IllegalStateException e) {
      close();
      throw e;
    }
  }

  /** Returns a string, a long, a list of those, or an {@link ErrorReply}. Words must be ASCII. */
  Object sendCommand(List<String> words) throws IOException {
    StringBuilder command = new StringBuilder("*" + words.size() + "\r\n");
    words.forEach(
        word ->
            command.append('$').append(word.length()).append("\r\n").append(word).append("\r\n"));
    socket.getOutputStream().write(command.toString().getBytes(UTF_8));
    Object reply = readReply();
    lastReplyNanos = System.nanoTime();
    return reply;
  }

  Duration getIdleTime() {
    return Duration.ofNanos(System.nanoTime() - lastReplyNanos);
  }

  @Override
  public void close() {
    Sockets.closeQuietly(socket);
  }

  private Object readReply() throws IOException {
    String line = readLine();
    String text = line.substring(1);
    return switch (line.charAt(0)) {
      case '+' -> text;
      case '-' -> new ErrorReply(text);
      case ':' -> Long.parseLong(text);
      case '$' -> readLine(); // The values of this check contain no line break.
      case '*' -> readArray(Integer.parseInt(text));
      default -> throw new IllegalStateException("unexpected Redis reply: " + line);
    };
  }

  private List<Object> readArray(int length) throws IOException {
    List<Object> elements = new ArrayList<>();
    while (elements.size() < length) {
      elements.add(readReply());
    }
    return elements;
  }

  private String readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the node closed the connection");
      }
      line.write(next);
    }
    return line.toString(UTF_8).stripTrailing();
  }
}
