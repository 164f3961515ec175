package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.lineal.config.ConsistencyRules;
import io.lineal.security.audit.AuditEvent;
import io.lineal.security.audit.AuditLog;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Keeps each event as one line of text. */
final class RecordingAuditLog implements AuditLog {
  private final List<String> events = new CopyOnWriteArrayList<>();

  @Override
  public void addEvent(AuditEvent event) {
    events.add(formatEvent(event));
  }

  @Override
  public void addRecordCount(AuditEvent event, int recordCount) {
    events.add(formatEvent(event) + " records=" + recordCount);
  }

  List<String> listEvents() {
    return events;
  }

  /** Returns the policy of an identity named {@code service} that uses this log. */
  AccessPolicy createPolicy(
      Set<Right> rights,
      List<String> keyPrefixes,
      List<String> allowedFields,
      List<String> excludedFields,
      boolean auditsAccess) {
    Identity identity =
        new Identity(
            "service",
            rights,
            keyPrefixes,
            allowedFields,
            excludedFields,
            auditsAccess,
            /* readsLatest= */ false,
            ConsistencyRules.INHERITED,
            Quota.DEFAULT,
            Tokens.computeHash(""),
            /* expiry= */ null);
    return Grant.forService(identity, this, null).sharedPolicy;
  }

  private static String formatEvent(AuditEvent event) {
    String key = event.key() == null ? null : new String(event.key().getBytes(), UTF_8);
    return Stream.of(event.stream().name(), event.action(), event.identity(), key, event.reason())
        .filter(Objects::nonNull)
        .collect(joining(" "));
  }
}
