package io.lineal.frontend.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request as received.
 *
 * @param failure why it could not be received, in which case it is the connection's last
 */
record ReceivedRequest(HttpRequest head, byte[] body, @Nullable Problem failure) {
  /** Returns the tokens of all session headers, separated by commas. */
  String getSessionTokens() {
    if (!head.headers().contains(EndpointDispatcher.SESSION_HEADER)) {
      return "";
    }
    List<String> tokens = head.headers().getAll(EndpointDispatcher.SESSION_HEADER);
    return tokens.size() == 1
        ? tokens.getFirst()
        : tokens.stream().filter(value -> !value.isEmpty()).collect(Collectors.joining(","));
  }

  boolean isLast() {
    return failure != null || !HttpUtil.isKeepAlive(head);
  }
}
