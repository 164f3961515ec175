package io.lineal.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** A loopback connection that sends and receives one byte for each character. */
public final class TestSocket implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 20_000;

  private final Socket socket;
  private final InputStream input;

  public TestSocket(int port) throws IOException {
    this(port, InetAddress.getLoopbackAddress());
  }

  public TestSocket(int port, InetAddress source) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port, source, 0);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    input = new BufferedInputStream(socket.getInputStream());
  }

  public static String encodeCommand(String... words) {
    StringBuilder frame = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      frame.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return frame.toString();
  }

  public void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }

  public void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  public String readToEnd() throws IOException {
    return new String(input.readAllBytes(), ISO_8859_1);
  }

  /** Sends an inline Redis command and returns its reply. */
  public String call(String line) throws IOException {
    send(line + "\r\n");
    return readReply();
  }

  /** Reads a Redis reply: a bulk string as its content, [array], {map}, or else the whole line. */
  public String readReply() throws IOException {
    String line = readLine();
    if (line.equals("$-1") || "$*%".indexOf(line.charAt(0)) < 0) {
      return line;
    }
    int length = Integer.parseInt(line.substring(1));
    return switch (line.charAt(0)) {
      case '$' -> new String(input.readNBytes(length + 2), 0, length, ISO_8859_1);
      case '*' -> "[" + String.join(" ", readReplies(length)) + "]";
      default -> "{" + String.join(" ", readReplies(2 * length)) + "}";
    };
  }

  public List<String> readReplies(int count) throws IOException {
    List<String> replies = new ArrayList<>();
    while (replies.size() < count) {
      replies.add(readReply());
    }
    return replies;
  }

  public String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int character = input.read(); character != '\n'; character = input.read()) {
      if (character < 0) {
        throw new EOFException("the connection closed after '" + line + "'");
      }
      line.append((char) character);
    }
    return line.toString().stripTrailing();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
