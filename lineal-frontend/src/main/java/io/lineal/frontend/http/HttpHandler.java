package io.lineal.frontend.http;

import io.lineal.frontend.net.Arrival;
import io.lineal.frontend.net.ConnectionGuard;
import io.lineal.frontend.net.PipeliningHandler;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.frontend.service.Caller;
import io.lineal.net.WorkCosts;
import io.lineal.protocol.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** One HTTP connection. Pipelined requests run one at a time, so they take effect in order. */
final class HttpHandler extends PipeliningHandler<ReceivedRequest, Response> {
  /** Without the headers, for which {@link RequestDecoder} accounts. */
  private static final int REQUEST_BYTES = 512;

  /** After this many consecutive record requests, a move to a replica's thread pays for itself. */
  static final int MOVE_REQUEST_COUNT = 16;

  private static final Pattern PROBE_TARGET =
      Pattern.compile("/(health/\\w+|metrics|v1/status)(\\?.*)?");

  private final ConnectionGuard guard;
  private final EndpointDispatcher dispatcher;
  private final HttpConnection connection;
  private final EventLoopGroup shards;
  private final BooleanSupplier draining;
  private int recordRequestCount;

  HttpHandler(
      ConnectionGuard guard,
      EndpointDispatcher dispatcher,
      HttpConnection connection,
      EventLoopGroup shards,
      BooleanSupplier draining) {
    super("http", guard, /* windowSize= */ 1, /* readsRepliesLate= */ false);
    this.guard = guard;
    this.dispatcher = dispatcher;
    this.connection = connection;
    this.shards = shards;
    this.draining = draining;
  }

  @Override
  protected CompletableFuture<Response> execute(
      ReceivedRequest message, long sequence, Arrival arrival, ResultBudget results) {
    countRecordRequests(message);
    chargeWork(
        WorkCosts.HTTP_REQUEST_NANOS
            + (message.body().length == 0
                ? 0
                : WorkCosts.computeWriteNanos(message.body().length)));
    boolean isServed =
        guard.tryAdmitRequest() || PROBE_TARGET.matcher(message.head().uri()).matches();
    long readStartNanos = getReadStartNanos(arrival);
    return dispatcher.dispatch(
        isServed ? message : refuseRequest(message, guard.describeConnectionLimit()),
        connection,
        policy -> {
          setIdentity(policy);
          return new Caller(
              policy,
              results,
              arrival.earliestNanos(),
              readStartNanos,
              null,
              /* linkedWrite= */ null);
        });
  }

  private void countRecordRequests(ReceivedRequest message) {
    if (recordRequestCount < MOVE_REQUEST_COUNT) {
      recordRequestCount =
          message.head().uri().startsWith(RecordEndpoints.PATH_PREFIX) ? recordRequestCount + 1 : 0;
      if (recordRequestCount == MOVE_REQUEST_COUNT) {
        moveWhenIdle(shards.next());
      }
    }
  }

  @Override
  protected int estimateObjectBytes(ReceivedRequest message) {
    return REQUEST_BYTES;
  }

  @Override
  protected ByteBuf encode(ReceivedRequest message, Response response) {
    if (response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)
        && message.head().method().equals(HttpMethod.GET)) {
      recordReadTimeout();
    }
    boolean keepsAlive = !isLast(message) && !draining.getAsBoolean();
    if (!keepsAlive) {
      dropWaitingRequests(); // RFC 9112, 9.6: the client may send them again elsewhere.
    }
    return ResponseWriter.encodeResponse(message.head(), response, keepsAlive);
  }

  @Override
  protected boolean isLast(ReceivedRequest message) {
    return message.isLast() || guard.isOverflow();
  }

  @Override
  protected ReceivedRequest createOverloadRequest(String cause) {
    return createFailedRequest(Problem.ofOverload(cause));
  }

  @Override
  protected ReceivedRequest refuseRequest(ReceivedRequest message, String cause) {
    return createFailedRequest(Problem.ofOverload(cause).forRequest(message.head()));
  }

  private static ReceivedRequest createFailedRequest(Problem failure) {
    return new ReceivedRequest(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"), Bytes.EMPTY, failure);
  }
}
