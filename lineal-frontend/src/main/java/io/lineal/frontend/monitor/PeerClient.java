package io.lineal.frontend.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.net.Dialer;
import io.lineal.net.HostResolver;
import io.lineal.security.NodeTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.proxy.Socks5ProxyHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends diagnostic GET requests to storage nodes, through the WAN proxy if there is one. */
public final class PeerClient {
  private static final long TIMEOUT_MILLIS = 1500;
  private static final int MAX_BODY_BYTES = 4 << 20;

  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final @Nullable NodeTls tls;
  private final Bootstrap bootstrap;
  private final Optional<InetSocketAddress> wanProxy;

  public PeerClient(
      ClusterConfig config,
      StorageNodeConfig self,
      @Nullable NodeTls tls,
      EventLoopGroup group,
      Class<? extends SocketChannel> channelClass) {
    this.config = config;
    this.self = self;
    this.tls = tls;
    this.wanProxy = config.wanProxy().map(Address::toSocketAddress);
    this.bootstrap = new Bootstrap().group(group).channel(channelClass);
  }

  /** Returns the body of a 200 response, or fails within a fixed timeout. */
  CompletableFuture<String> fetch(StorageNodeConfig peer, String path) {
    CompletableFuture<String> body = new CompletableFuture<>();
    sendRequest(peer, path, body);
    return body.orTimeout(TIMEOUT_MILLIS, MILLISECONDS);
  }

  private void sendRequest(StorageNodeConfig peer, String path, CompletableFuture<String> body) {
    Address address = peer.getHttpAddress();
    FullHttpRequest request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
    request.headers().set(HttpHeaderNames.HOST, address.toString());
    ChannelFuture connection =
        new Dialer(HostResolver.SYSTEM, address.toHostPort())
            .connect(
                bootstrap
                    .clone()
                    .handler(
                        new ChannelInitializer<>() {
                          @Override
                          protected void initChannel(Channel channel) {
                            addHandlers(channel, peer, body);
                          }
                        }));
    connection.addListener(
        result -> {
          if (result.isSuccess()) {
            var _ = connection.channel().writeAndFlush(request);
          } else {
            body.completeExceptionally(result.cause());
          }
        });
    var _ =
        body.whenComplete(
            (_, _) -> {
              var _ = connection.channel().close();
            });
  }

  private void addHandlers(
      Channel channel, StorageNodeConfig peer, CompletableFuture<String> body) {
    if (peer.site() != self.site() && wanProxy.isPresent()) {
      String siteName = config.getSite(self.site()).name();
      channel.pipeline().addLast(new Socks5ProxyHandler(wanProxy.get(), siteName, siteName));
    }
    if (tls != null) {
      channel.pipeline().addLast(tls.createClientHandler(peer.getHttpAddress()));
    }
    channel
        .pipeline()
        .addLast(
            new HttpClientCodec(),
            new HttpObjectAggregator(MAX_BODY_BYTES),
            new ResponseHandler(body));
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final CompletableFuture<String> body;

    ResponseHandler(CompletableFuture<String> body) {
      this.body = body;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (response.status().equals(HttpResponseStatus.OK)) {
        body.complete(response.content().toString(UTF_8));
      } else {
        body.completeExceptionally(new IOException("HTTP status " + response.status()));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      body.completeExceptionally(cause);
    }
  }
}
