package io.lineal.frontend.redis;

import io.lineal.client.AliasTakenException;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.security.AuthenticationException;
import io.lineal.security.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps failures to error replies. None is {@code TRYAGAIN}: some stock clients answer that by
 * sending a whole pipeline again, and others by a retry that passes their later writes.
 */
final class Errors {
  private static final Logger LOGGER = LoggerFactory.getLogger(Errors.class);

  private Errors() {}

  static Reply toReply(Throwable failure) {
    Throwable cause = LinealException.unwrap(failure);
    return switch (cause) {
      case ConditionFailedException mismatch -> Reply.error("MISMATCH " + mismatch.getVersion());
      case AliasTakenException taken -> Reply.error("ALIASTAKEN " + taken.getAlias());
      case UnknownOutcomeException _ -> Reply.error("UNKNOWN " + cause.getMessage());
      case AuthenticationException _ -> Reply.error("NOAUTH " + cause.getMessage());
      case AuthorizationException _ -> Reply.error("NOPERM " + cause.getMessage());
      case IllegalArgumentException _ -> Reply.error("ERR " + cause.getMessage());
      case RefusedException refusal ->
          switch (refusal.getStatus()) {
            case TOO_LARGE, INVALID -> Reply.error("ERR " + cause.getMessage());
            case NOT_AN_INTEGER -> Reply.error("ERR hash value is not an integer");
            case OVERFLOW -> Reply.error("ERR increment or decrement would overflow");
            case KEY_REUSED -> Reply.error("KEYREUSED " + cause.getMessage());
            case FORBIDDEN -> Reply.error("NOPERM " + cause.getMessage());
            default -> new Reply.Refusal("REFUSED " + cause.getMessage());
          };
      default -> {
        LOGGER.error("A Redis command failed", cause);
        yield Reply.error("UNKNOWN internal error; see the node's log");
      }
    };
  }
}
