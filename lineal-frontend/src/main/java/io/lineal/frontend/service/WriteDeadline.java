package io.lineal.frontend.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.Write;
import io.lineal.client.WriteLink;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What an HTTP or Redis caller adds to a write so that a delay or a resend is harmless (T1, T2).
 *
 * @param unixMillis the time after which the write must not be applied
 * @param id the same in every attempt of the write, or null
 */
public record WriteDeadline(long unixMillis, @Nullable String id) {
  /** A master remembers a write for 11 s, which leaves 6 s for the difference between clocks. */
  private static final long MAX_REMAINING_MILLIS = 5000;

  private static final int MAX_ID_LENGTH = 256;

  public WriteDeadline {
    Limits.checkRange("the deadline", unixMillis, 0, Long.MAX_VALUE);
    if (id != null) {
      Limits.checkRange("the length of the write ID", id.length(), 1, MAX_ID_LENGTH);
    }
  }

  Write applyTo(Write write, Key key, String identityName, long nowMillis) {
    WriteRequest request = write.toRequest(0, key, 0, 0);
    if (id != null && request.condition() < 0 && maySucceedWithoutEffect(request)) {
      throw new IllegalArgumentException(
          "a write that may change nothing needs a version condition to take a write ID");
    }
    long remainingMillis = unixMillis - nowMillis;
    if (remainingMillis > MAX_REMAINING_MILLIS) {
      throw new IllegalArgumentException(
          "the deadline is "
              + remainingMillis
              + " ms ahead of the node's clock; expected at most "
              + MAX_REMAINING_MILLIS);
    }
    if (remainingMillis <= 0) {
      throw id == null
          ? new RefusedException(Status.DEADLINE_EXCEEDED)
          : new UnknownOutcomeException();
    }
    long timeoutMillis = requireNonNullElse(write.getTimeout(), Limits.DEFAULT_TIMEOUT).toMillis();
    Write limited = write.withTimeout(Duration.ofMillis(Math.min(remainingMillis, timeoutMillis)));
    if (id == null) {
      return limited;
    }
    long writeId = computeWriteId(request, identityName, id);
    return limited.withLink(new WriteLink(writeId, WriteRequest.NO_PREDECESSOR));
  }

  /** A master remembers no such write, so its resend could undo a later one. */
  private static boolean maySucceedWithoutEffect(WriteRequest write) {
    return switch (write.operation()) {
      case REPLACE, INCREMENT -> false;
      case DELETE -> write.condition() != WriteRequest.IF_PRESENT;
      case UPDATE, UPDATE_OR_DELETE -> !setsField(write.fields());
      case SET_IF_ABSENT, MOVE -> true;
    };
  }

  private static boolean setsField(byte[] changes) {
    for (FieldCursor field = new FieldCursor(changes, 0); field.next(); ) {
      if (!field.isRemoval()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Covers the identity, so that no other can read or suppress the write, and the content, so that
   * a reused {@code id} does not acknowledge a different write without applying it.
   */
  private long computeWriteId(WriteRequest write, String identityName, String callerId) {
    String header =
        String.join(
            "\n",
            identityName,
            write.operation().name(),
            write.condition() + " " + write.masterSite() + " " + write.expiry().encode(),
            unixMillis + " " + callerId.length(),
            callerId);
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(header.getBytes(UTF_8));
      return ByteBuffer.wrap(digest.digest(write.fields())).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
