package io.lineal.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.check.history.HashCall;
import io.lineal.config.Address;
import java.io.BufferedInputStream;
import java.io.Closeable;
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
      if (!connector.getToken().isEmpty()) {
        sendCommands(List.of(List.of("AUTH", connector.getToken())));
        if (readReply() instanceof ErrorReply(String text)) {
          throw new IllegalStateException("unexpected Redis reply to AUTH: " + text);
        }
      }
    } catch (IOException | IllegalStateException e) {
      close();
      throw e;
    }
  }

  /** Sends all commands in one packet. Words must be ASCII. */
  void sendCommands(List<List<String>> commands) throws IOException {
    StringBuilder text = new StringBuilder();
    for (List<String> words : commands) {
      text.append('*').append(words.size()).append("\r\n");
      words.forEach(
          word ->
              text.append('$').append(word.length()).append("\r\n").append(word).append("\r\n"));
    }
    socket.getOutputStream().write(text.toString().getBytes(UTF_8));
  }

  Duration getIdleTime() {
    return Duration.ofNanos(System.nanoTime() - lastReplyNanos);
  }

  @Override
  public void close() {
    BlockingIo.closeQuietly(socket);
  }

  /** Returns a string, a long, a list of those, or an {@link ErrorReply}. */
  Object readReply() throws IOException {
    String line = BlockingIo.readLine(input);
    lastReplyNanos = System.nanoTime();
    String text = line.substring(1);
    return switch (line.charAt(0)) {
      case '+' -> text;
      case '-' -> new ErrorReply(text);
      case ':' -> Long.parseLong(text);
      // The values of this check contain no line break.
      case '$' -> text.equals("-1") ? HashCall.NIL : BlockingIo.readLine(input);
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
}
