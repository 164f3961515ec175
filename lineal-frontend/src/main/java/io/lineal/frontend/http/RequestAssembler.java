package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_URI_TOO_LONG;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Limits;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.io.ByteArrayOutputStream;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of a request into a {@link ReceivedRequest}. Unlike Netty's aggregator it sends
 * no final response itself, because that would overtake the responses to earlier pipelined
 * requests.
 */
final class RequestAssembler extends SimpleChannelInboundHandler<HttpObject> {
  /** JSON needs up to six bytes for one byte of a value. */
  static final int MAX_BODY_BYTES = 8 * Limits.MAX_RECORD_BYTES;

  private static final Pattern ABSOLUTE_TARGET =
      Pattern.compile(
          "https?://(?<authority>[^/?#@]+)/?(?<rest>.*)",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private @Nullable HttpRequest head;

  /** Null until the request has a byte of body. */
  private @Nullable ByteArrayOutputStream body;

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpRequest request) {
      head = request;
      convertToOriginForm(request);
    }
    HttpRequest current = head;
    if (current == null) {
      return;
    }
    if (part instanceof HttpContent content && content.content().isReadable()) {
      body = body == null ? new ByteArrayOutputStream(0) : body;
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
    }
    Problem failure = findFailure(current, part);
    if (failure != null || part instanceof LastHttpContent) {
      context.fireChannelRead(
          new ReceivedRequest(
              current,
              failure == null && body != null ? body.toByteArray() : Bytes.EMPTY,
              failure));
      head = null;
      body = null;
    } else if (part instanceof HttpRequest && HttpUtil.is100ContinueExpected(current)) {
      var _ = context.writeAndFlush(ResponseWriter.encodeContinue());
    }
  }

  /** RFC 9112, 3.2.2: the authority of an absolute target replaces the Host header. */
  private static void convertToOriginForm(HttpRequest request) {
    if (!request.uri().startsWith("/")) {
      Matcher target = ABSOLUTE_TARGET.matcher(request.uri());
      if (target.matches()) {
        request.setUri("/" + target.group("rest"));
        request.headers().set(HttpHeaderNames.HOST, target.group("authority"));
      }
    }
  }

  private @Nullable Problem findFailure(HttpRequest request, HttpObject part) {
    if (part.decoderResult().isFailure()) {
      Throwable cause = part.decoderResult().cause();
      if (cause instanceof Problem problem) {
        return problem;
      }
      HttpResponseStatus status =
          switch (cause) {
            case TooLongHttpLineException _ -> REQUEST_URI_TOO_LONG;
            case TooLongHttpHeaderException _ -> REQUEST_HEADER_FIELDS_TOO_LARGE;
            default -> BAD_REQUEST;
          };
      return new Problem(status, "malformed_request", "invalid HTTP: " + cause.getMessage());
    }
    if (Math.max(HttpUtil.getContentLength(request, 0L), body == null ? 0 : body.size())
        > MAX_BODY_BYTES) {
      return new Problem(
          REQUEST_ENTITY_TOO_LARGE,
          "too_large",
          String.format(
              Locale.ROOT,
              "the body exceeds the limit of %d bytes; a record holds at most %d bytes",
              MAX_BODY_BYTES,
              Limits.MAX_RECORD_BYTES));
    }
    return null;
  }
}
