package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;

import io.lineal.frontend.net.ConnectionGuard;
import io.lineal.frontend.net.PipeliningHandler;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.protocol.Bytes;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** One HTTP connection. Pipelined requests run one at a time, so they take effect in order. */
final class HttpHandler extends PipeliningHandler<Message, Response> {
  /** Without the headers, for which {@link RequestDecoder} accounts. */
  private static final int REQUEST_BYTES = 512;

  /** After this many consecutive record requests, a move to a replica's thread pays for itself. */
  static final int MOVE_REQUEST_COUNT = 16;

  private static final Pattern PROBE_TARGET =
      Pattern.compile("(https?://[^/]+)?/(health/\\w+|metrics|v1/status)(\\?.*)?");

  private final ConnectionGuard guard;
  private final Router router;
  private final HttpConnection connection;
  private final EventLoopGroup shards;
  private final BooleanSupplier draining;
  private int recordRequestCount;

  HttpHandler(
      ConnectionGuard guard,
      Router router,
      HttpConnection connection,
      EventLoopGroup shards,
      BooleanSupplier draining) {
    super(guard, /* windowSize= */ 1);
    this.guard = guard;
    this.router = router;
    this.connection = connection;
    this.shards = shards;
    this.draining = draining;
  }

  @Override
  protected CompletableFuture<Response> execute(
      Message message, long sequence, ResultBudget results) {
    countRecordRequests(message);
    boolean isServed =
        guard.tryAdmitRequest() || PROBE_TARGET.matcher(message.head().uri()).matches();
    return router.dispatch(
        isServed ? message : createOverloadRequest(guard.describeConnectionLimit()),
        connection,
        results);
  }

  private void countRecordRequests(Message message) {
    if (recordRequestCount < MOVE_REQUEST_COUNT) {
      recordRequestCount =
          message.head().uri().startsWith(RecordEndpoints.PATH_PREFIX) ? recordRequestCount + 1 : 0;
      if (recordRequestCount == MOVE_REQUEST_COUNT) {
        moveWhenIdle(shards.next());
      }
    }
  }

  @Override
  protected int estimateObjectBytes(Message message) {
    return REQUEST_BYTES;
  }

  @Override
  protected Encoded encode(Message message, Response response) {
    HttpHeaders headers = response.headers();
    headers.set(HttpHeaderNames.CACHE_CONTROL, "no-store").set("x-content-type-options", "nosniff");
    if (!response.status().equals(NOT_MODIFIED)) {
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
    }
    boolean keepsAlive = !isLast(message) && !draining.getAsBoolean();
    HttpUtil.setKeepAlive(headers, message.head().protocolVersion(), keepsAlive);
    if (!keepsAlive) {
      dropWaitingRequests(); // RFC 9112, 9.6: the client may send them again elsewhere.
    }
    byte[] body = message.head().method().equals(HttpMethod.HEAD) ? Bytes.EMPTY : response.body();
    return new Encoded(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            response.status(),
            Unpooled.wrappedBuffer(body),
            headers,
            EmptyHttpHeaders.INSTANCE),
        body.length);
  }

  @Override
  protected boolean isLast(Message message) {
    return message.isLast() || guard.isOverflow();
  }

  @Override
  protected Message createOverloadRequest(String cause) {
    return new Message(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
        Bytes.EMPTY,
        Problem.ofOverload(cause));
  }
}
