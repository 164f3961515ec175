package io.lineal.frontend.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import org.jspecify.annotations.Nullable;

/**
 * A request as received.
 *
 * @param failure why it could not be received, in which case it is the connection's last
 */
record ReceivedRequest(HttpRequest head, byte[] body, @Nullable Problem failure) {
  boolean isLast() {
    return failure != null || !HttpUtil.isKeepAlive(head);
  }
}
