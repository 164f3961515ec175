package io.lineal.security;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Passes each socket that it creates to a {@link RevocationEnforcer}. */
final class TrackingSocketFactory extends SSLSocketFactory {
  private final SSLSocketFactory delegate;
  private final RevocationEnforcer revocations;

  TrackingSocketFactory(SSLSocketFactory delegate, RevocationEnforcer revocations) {
    this.delegate = delegate;
    this.revocations = revocations;
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return delegate.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return delegate.getSupportedCipherSuites();
  }

  @Override
  public Socket createSocket() throws IOException {
    return trackSocket(delegate.createSocket());
  }

  @Override
  public Socket createSocket(Socket socket, InputStream consumed, boolean autoClose)
      throws IOException {
    return trackSocket(delegate.createSocket(socket, consumed, autoClose));
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    return trackSocket(delegate.createSocket(socket, host, port, autoClose));
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return trackSocket(delegate.createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return trackSocket(delegate.createSocket(host, port, localHost, localPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return trackSocket(delegate.createSocket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return trackSocket(delegate.createSocket(host, port, localHost, localPort));
  }

  private Socket trackSocket(Socket socket) {
    revocations.trackSocket((SSLSocket) socket);
    return socket;
  }
}
