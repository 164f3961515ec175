package io.lineal.security;

import io.lineal.config.ConsistencyRules;
import io.lineal.protocol.DeadlineClock;
import io.lineal.security.audit.AuditLog;
import io.lineal.security.audit.Origin;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What all connections of one identity share at one node: its rights, meters and audit log. */
final class Grant {
  final Identity identity;
  final Set<Right> rights = EnumSet.noneOf(Right.class);
  final KeyScope keyScope;
  final FieldScope fieldScope;
  final RateMeter readMeter;
  final RateMeter writeMeter;
  final AuditLog auditLog;
  final String auditName;
  final boolean isService;
  final AccessPolicy sharedPolicy;

  private Grant(
      Identity identity,
      String auditName,
      boolean isService,
      AuditLog auditLog,
      @Nullable Grant previous) {
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    this.identity = identity;
    this.auditName = auditName;
    this.isService = isService;
    this.auditLog = auditLog;
    rights.addAll(identity.rights());
    fieldScope = new FieldScope(identity.allowedFields(), identity.excludedFields());
    keyScope = new KeyScope(identity.keyPrefixes(), fieldScope.isLimited());
    readMeter =
        previous == null ? new RateMeter(identity.name(), "read", nowNanos) : previous.readMeter;
    writeMeter =
        previous == null ? new RateMeter(identity.name(), "write", nowNanos) : previous.writeMeter;
    readMeter.setMaxRate(identity.quota().maxReadsPerSecond());
    writeMeter.setMaxRate(identity.quota().maxWritesPerSecond());
    sharedPolicy = new AccessPolicy(this, Origin.NONE);
  }

  /** Continues the meters of {@code previous}, the grant that the same identity had before. */
  static Grant forService(Identity identity, AuditLog auditLog, @Nullable Grant previous) {
    return new Grant(identity, identity.name(), /* isService= */ true, auditLog, previous);
  }

  /** Returns all rights. The colon in the audit name is in no name of a service identity. */
  static Grant forNode(String nodeName, AuditLog auditLog) {
    Identity identity = createBuiltIn("node", EnumSet.allOf(Right.class));
    return new Grant(identity, "node:" + nodeName, /* isService= */ false, auditLog, null);
  }

  static Grant forAnonymous() {
    Identity identity = createBuiltIn("anonymous", Set.of());
    return new Grant(identity, identity.name(), /* isService= */ false, AuditLog.DISCARDING, null);
  }

  private static Identity createBuiltIn(String name, Set<Right> rights) {
    return new Identity(
        name,
        rights,
        /* keyPrefixes= */ List.of(),
        /* allowedFields= */ List.of(),
        /* excludedFields= */ List.of(),
        /* auditsAccess= */ false,
        /* readsLatest= */ false,
        ConsistencyRules.INHERITED,
        Quota.DEFAULT,
        /* tokenHash= */ "0".repeat(64),
        /* expiry= */ null);
  }
}
