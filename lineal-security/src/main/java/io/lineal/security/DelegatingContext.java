package io.lineal.security;

import java.security.KeyManagementException;
import java.security.SecureRandom;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * Follows rotations and revocations on behalf of a library that keeps one {@link SSLContext} for
 * its lifetime.
 */
final class DelegatingContext extends SSLContext {
  DelegatingContext(Supplier<SSLContext> current, RevocationEnforcer revocations) {
    super(
        new Delegate(current, revocations),
        current.get().getProvider(),
        current.get().getProtocol());
  }

  private static final class Delegate extends SSLContextSpi {
    private final Supplier<SSLContext> current;
    private final RevocationEnforcer revocations;

    Delegate(Supplier<SSLContext> current, RevocationEnforcer revocations) {
      this.revocations = revocations;
      this.current = current;
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random)
        throws KeyManagementException {
      throw new KeyManagementException("the context is already initialized");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      return new TrackingSocketFactory(current.get().getSocketFactory(), revocations);
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      return current.get().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return trackEngine(current.get().createSSLEngine());
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return trackEngine(current.get().createSSLEngine(host, port));
    }

    private SSLEngine trackEngine(SSLEngine engine) {
      revocations.trackEngine(engine);
      return engine;
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return current.get().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return current.get().getClientSessionContext();
    }
  }
}
