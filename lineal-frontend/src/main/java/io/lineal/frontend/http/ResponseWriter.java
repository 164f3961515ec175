package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lineal.protocol.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/**
 * Encodes a response into one buffer. Netty's encoder needs a header map and a write for the head
 * and the body each, which was a tenth of a read (journal/frontend-read-path.md).
 */
final class ResponseWriter {
  /** RFC 9110, 5.6.7. {@code RFC_1123_DATE_TIME} would omit the day's leading zero. */
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  /** The {@code Date} header's line, which is formatted once per second. */
  private record DateLine(long epochSecond, String text) {}

  private static volatile DateLine dateLine = new DateLine(-1, "");

  private ResponseWriter() {}

  static ByteBuf encodeResponse(HttpRequest request, Response response, boolean keepsAlive) {
    HttpResponseStatus status = response.status();
    String connectionLine = keepsAlive ? "connection: keep-alive\r\n" : "connection: close\r\n";
    // One concatenation allocates only its result.
    String head =
        "HTTP/1.1 "
            + status.code()
            + ' '
            + status.reasonPhrase()
            + "\r\n"
            + response.headerLines()
            + getDateLine()
            + "cache-control: no-store\r\nx-content-type-options: nosniff\r\n"
            + (status.equals(NOT_MODIFIED)
                ? ""
                : "content-length: " + response.body().length + "\r\n")
            + (keepsAlive == request.protocolVersion().isKeepAliveDefault() ? "" : connectionLine)
            + "\r\n";
    return createBuffer(
        head, request.method().equals(HttpMethod.HEAD) ? Bytes.EMPTY : response.body());
  }

  static ByteBuf encodeContinue() {
    return createBuffer("HTTP/1.1 100 Continue\r\n\r\n", Bytes.EMPTY);
  }

  private static String getDateLine() {
    long epochSecond = System.currentTimeMillis() / 1000;
    DateLine line = dateLine;
    if (line.epochSecond() != epochSecond) {
      String date = DATE_FORMAT.format(Instant.ofEpochSecond(epochSecond));
      line = new DateLine(epochSecond, "date: " + date + "\r\n");
      dateLine = line;
    }
    return line.text();
  }

  private static ByteBuf createBuffer(String head, byte[] body) {
    return PooledByteBufAllocator.DEFAULT
        .directBuffer(head.length() + body.length)
        .writeBytes(head.getBytes(ISO_8859_1))
        .writeBytes(body);
  }
}
