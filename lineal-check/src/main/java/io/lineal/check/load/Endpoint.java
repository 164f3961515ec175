package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.client.SessionToken;
import org.jspecify.annotations.Nullable;

/** One public interface at one site. Implementations are thread-safe and never repeat a write. */
interface Endpoint {
  /** {@code node} names the node that receives the requests, or is empty if that varies. */
  record Target(Call.Protocol protocol, int site, String node) {}

  /** A user's session token, which is passed between sites and interfaces. */
  final class Cookie {
    final long sessionId;
    @Nullable String token;

    Cookie(long sessionId) {
      this.sessionId = sessionId;
    }

    SessionToken parseToken() {
      return token == null ? SessionToken.createEmpty(0) : SessionToken.parse(token);
    }
  }

  /**
   * Sends {@code request} with the token of {@code cookie}, and stores the new token there.
   *
   * @throws IllegalStateException if the reply is not one that the documentation allows
   */
  Response sendRequest(long callId, Request request, Cookie cookie) throws InterruptedException;

  Target getTarget();
}
