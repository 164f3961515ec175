package io.lineal.security.audit;

import io.lineal.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * One request or change. No component may contain a field's name or value, or a token.
 *
 * @param identity null if the sender has proved none
 * @param reason the code of a failure's cause, from a fixed set
 * @param detail such as the words of a command; it is truncated to {@link #MAX_DETAIL_LENGTH}
 */
public record AuditEvent(
    AuditStream stream,
    String action,
    @Nullable String identity,
    Origin origin,
    @Nullable Key key,
    @Nullable String reason,
    @Nullable String detail) {
  static final int MAX_DETAIL_LENGTH = 1024;

  public AuditEvent {
    if (detail != null && detail.length() > MAX_DETAIL_LENGTH) {
      detail = detail.substring(0, MAX_DETAIL_LENGTH);
    }
  }

  public static AuditEvent forFailedAuthentication(
      @Nullable String identity, Origin origin, String reason, @Nullable String detail) {
    return new AuditEvent(
        AuditStream.AUTHENTICATION, "authenticate", identity, origin, null, reason, detail);
  }

  public static AuditEvent forChange(String action, @Nullable String detail) {
    return new AuditEvent(AuditStream.ADMIN, action, null, Origin.NONE, null, null, detail);
  }

  /** Returns what this event has in common with those that are counted together with it. */
  AuditEvent getGroup(boolean keepsAddress) {
    Origin host = new Origin(origin.interfaceName(), keepsAddress ? origin.address() : null, 0);
    return new AuditEvent(stream, action, identity, host, null, reason, null);
  }
}
