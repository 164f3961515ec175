package io.lineal.frontend.redis;

import java.util.List;

/** What the decoder makes of one frame. */
sealed interface RedisRequest {
  /** A command: its name, then its arguments. */
  record Command(List<byte[]> words) implements RedisRequest {}

  /**
   * A frame that is answered with {@code error} and not executed.
   *
   * @param fatal true if the next frame cannot be located, which ends the connection
   */
  record Rejected(String error, boolean fatal) implements RedisRequest {
    /** Stands for a command that was dropped for lack of memory. */
    static Rejected createRefusal(String cause) {
      return new Rejected("REFUSED " + cause, /* fatal= */ false);
    }

    boolean isRefusal() {
      return error.startsWith("REFUSED ") || error.startsWith(KeyedRefusals.PREFIX);
    }
  }
}
