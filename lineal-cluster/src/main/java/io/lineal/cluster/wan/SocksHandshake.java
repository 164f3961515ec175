package io.lineal.cluster.wan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.Locale;

/** The server side of SOCKS5 (RFC 1928) with user name authentication (RFC 1929). It blocks. */
final class SocksHandshake {
  static final byte SUCCEEDED = 0;
  static final byte NOT_ALLOWED = 2;
  static final byte CONNECTION_REFUSED = 5;

  private static final int TIMEOUT_MILLIS = 30_000;
  private static final byte VERSION = 5;
  private static final byte AUTHENTICATION_VERSION = 1;
  private static final byte METHOD_USER_NAME = 2;
  private static final byte METHOD_NONE_ACCEPTABLE = (byte) 0xff;
  private static final byte COMMAND_CONNECT = 1;
  private static final byte ADDRESS_IPV4 = 1;
  private static final byte ADDRESS_NAME = 3;
  private static final byte ADDRESS_IPV6 = 4;

  record Request(String userName, String host, int port) {}

  // Unbuffered, so that bytes behind the request stay in the socket for the relay loop.
  private final DataInputStream input;
  private final OutputStream output;

  SocksHandshake(Socket socket) throws IOException {
    socket.setSoTimeout(TIMEOUT_MILLIS);
    this.input = new DataInputStream(socket.getInputStream());
    this.output = socket.getOutputStream();
  }

  Request readRequest() throws IOException {
    negotiateMethod();
    expectByte("authentication version", AUTHENTICATION_VERSION);
    String userName = new String(readCountedBytes(), UTF_8);
    readCountedBytes(); // The password is ignored: the user name only labels the source site.
    output.write(new byte[] {AUTHENTICATION_VERSION, SUCCEEDED});
    expectByte("version", VERSION);
    expectByte("command", COMMAND_CONNECT);
    expectByte("reserved byte", 0);
    return new Request(userName, readHost(), input.readUnsignedShort());
  }

  void writeReply(byte code) throws IOException {
    output.write(new byte[] {VERSION, code, 0, ADDRESS_IPV4, 0, 0, 0, 0, 0, 0});
  }

  private void negotiateMethod() throws IOException {
    expectByte("version", VERSION);
    for (byte method : readCountedBytes()) {
      if (method == METHOD_USER_NAME) {
        output.write(new byte[] {VERSION, METHOD_USER_NAME});
        return;
      }
    }
    output.write(new byte[] {VERSION, METHOD_NONE_ACCEPTABLE});
    throw new ProtocolException("the client does not offer user name authentication");
  }

  private String readHost() throws IOException {
    byte addressType = input.readByte();
    return switch (addressType) {
      case ADDRESS_IPV4 -> InetAddress.getByAddress(readBytes(4)).getHostAddress();
      case ADDRESS_IPV6 -> InetAddress.getByAddress(readBytes(16)).getHostAddress();
      case ADDRESS_NAME -> new String(readCountedBytes(), UTF_8);
      default -> throw new ProtocolException("unknown SOCKS address type " + addressType);
    };
  }

  private byte[] readCountedBytes() throws IOException {
    return readBytes(input.readUnsignedByte());
  }

  private byte[] readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }

  private void expectByte(String field, int expected) throws IOException {
    int actual = input.readUnsignedByte();
    if (actual != expected) {
      throw new ProtocolException(
          String.format(
              Locale.ROOT, "expected SOCKS %s %d, but found %d", field, expected, actual));
    }
  }
}
