package io.lineal.frontend.http;

import io.lineal.frontend.NodeContext;
import io.lineal.frontend.NodeView;
import io.lineal.frontend.monitor.ActivityHistory;
import io.lineal.frontend.monitor.ClusterMonitor;
import io.lineal.frontend.monitor.NodeMetrics;
import io.lineal.frontend.net.ConnectionGuard;
import io.lineal.frontend.net.Listener;
import io.lineal.frontend.service.RecordService;
import io.lineal.net.RemoteInputNotifier;
import io.lineal.security.NodeSecurity;
import io.lineal.security.audit.Origin;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import org.jspecify.annotations.Nullable;

/** The HTTP API. docs/http-api.md describes it. */
public final class HttpProtocol implements Listener.Protocol {
  private final EndpointDispatcher dispatcher;
  private final EventLoopGroup shards;
  private final @Nullable NodeSecurity security;
  private final NodeView view;
  private volatile boolean draining;

  public HttpProtocol(
      NodeContext node,
      RecordService records,
      NodeMetrics metrics,
      ClusterMonitor monitor,
      ActivityHistory history,
      EventLoopGroup shards) {
    this.shards = shards;
    view = node.view();
    security = node.security();
    dispatcher = new EndpointDispatcher(node);
    new RecordEndpoints(node, records).addRoutes(dispatcher);
    new BatchEndpoints(node, records).addRoutes(dispatcher);
    new FeedEndpoint(node).addRoutes(dispatcher);
    new MonitoringEndpoints(node, metrics, monitor).addRoutes(dispatcher);
    new DiagnosisEndpoints(node, monitor, history).addRoutes(dispatcher);
  }

  @Override
  public void addHandlers(ChannelPipeline pipeline, ConnectionGuard guard) {
    RemoteInputNotifier.addToChannel(pipeline.channel(), view::recordClientInput);
    pipeline.addLast(
        new RequestDecoder(guard),
        new RequestAssembler(),
        new HttpHandler(
            guard,
            dispatcher,
            new HttpConnection(
                pipeline.channel(),
                Origin.of("http", pipeline.channel().remoteAddress()),
                pipeline.channel().eventLoop(),
                security,
                guard),
            shards,
            () -> draining));
  }

  @Override
  public boolean servesOverflow() {
    return true;
  }

  @Override
  public boolean requiresCredential() {
    return security != null;
  }

  /** Makes every later response tell its client to close the connection. */
  public void startDraining() {
    draining = true;
  }
}
