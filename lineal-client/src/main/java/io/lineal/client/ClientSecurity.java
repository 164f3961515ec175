package io.lineal.client;

import io.lineal.net.HostPort;
import io.lineal.protocol.wire.HelloFrame;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** How a client verifies nodes, and the token that it presents to them, which may be empty. */
final class ClientSecurity {
  private final @Nullable Function<HostPort, SSLEngine> tls;
  private final String token;

  ClientSecurity(@Nullable Function<HostPort, SSLEngine> tls, String token) {
    if (tls == null && !token.isEmpty()) {
      throw new IllegalArgumentException("a token is sent only over TLS, but no CA file is set");
    }
    this.tls = tls;
    this.token = token;
  }

  boolean usesTls() {
    return tls != null;
  }

  HelloFrame createHello(int shard, long clusterId) {
    return HelloFrame.forClient(shard, clusterId, token);
  }

  /** Returns the handler of a new channel to {@code address}: {@code frames}, behind TLS if set. */
  ChannelHandler createHandler(HostPort address, ChannelHandler frames) {
    Function<HostPort, SSLEngine> engines = tls;
    if (engines == null) {
      return frames;
    }
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        SSLEngine engine = engines.apply(address);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        channel.pipeline().addLast(new SslHandler(engine), frames);
      }
    };
  }
}
