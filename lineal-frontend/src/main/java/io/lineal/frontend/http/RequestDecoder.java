package io.lineal.frontend.http;

import io.lineal.frontend.net.ConnectionGuard;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;

/** Netty's decoder, with each header charged to the connection before its request is complete. */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 16 << 10;

  /** The objects of one header, whose encoding can be as short as three bytes. */
  private static final int HEADER_OBJECT_BYTES = 160;

  private final ConnectionGuard guard;

  RequestDecoder(ConnectionGuard guard) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES));
    this.guard = guard;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (!guard.chargeInput(HEADER_OBJECT_BYTES)) {
      throw Problem.ofOverload(guard.describeBudget());
    }
    return super.splitHeaderName(line, start, length);
  }
}
