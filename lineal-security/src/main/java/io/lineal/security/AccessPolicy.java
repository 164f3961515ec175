package io.lineal.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.ConsistencyRules;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what one identity may do, on the native, HTTP and Redis interfaces alike, and logs its
 * admin actions. Each check throws {@link AuthorizationException}. Thread-safe.
 */
public final class AccessPolicy {
  /** For nodes, and for every client of a cluster without security. It logs only admin commands. */
  public static final AccessPolicy UNRESTRICTED =
      new AccessPolicy(
          "node",
          EnumSet.allOf(Right.class),
          List.of(),
          List.of(),
          false,
          ConsistencyRules.INHERITED);

  /** For a request that has not been authenticated. */
  public static final AccessPolicy ANONYMOUS =
      new AccessPolicy(
          "anonymous", Set.of(), List.of(), List.of(), false, ConsistencyRules.INHERITED);

  private static final Logger AUDIT = LoggerFactory.getLogger("io.lineal.audit");

  /** A bulk load names the master site in each of its writes, and a backup has many pulls. */
  private static final long BULK_AUDIT_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private static final List<Right> RESTORE_RIGHTS = List.of(Right.ADMIN, Right.READ, Right.WRITE);

  private final String name;
  private final Set<Right> rights = EnumSet.noneOf(Right.class);
  private final KeyScope keyScope;
  private final List<byte[]> excludedNames;
  private final boolean readsLatest;
  private final ConsistencyRules consistency;
  private final RateMeter readMeter;
  private final RateMeter writeMeter;
  private volatile Quota.Priority priority = Quota.Priority.NORMAL;
  private final AtomicLong bulkAuditNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong bulkRefusalAuditNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong backupAuditNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong restoreAuditNanos = new AtomicLong(System.nanoTime());

  AccessPolicy(
      String name,
      Set<Right> rights,
      List<String> keyPrefixes,
      List<String> excludedFields,
      boolean readsLatest,
      ConsistencyRules consistency) {
    this(name, rights, keyPrefixes, excludedFields, readsLatest, consistency, null);
  }

  /** Continues the meters of {@code previous}, the policy that the same identity had before. */
  AccessPolicy(Identity identity, @Nullable AccessPolicy previous) {
    this(
        identity.name(),
        identity.rights(),
        identity.keyPrefixes(),
        identity.excludedFields(),
        identity.readsLatest(),
        identity.consistency(),
        previous);
    readMeter.setMaxRate(identity.quota().maxReadsPerSecond());
    writeMeter.setMaxRate(identity.quota().maxWritesPerSecond());
    priority = identity.quota().priority();
  }

  private AccessPolicy(
      String name,
      Set<Right> rights,
      List<String> keyPrefixes,
      List<String> excludedFields,
      boolean readsLatest,
      ConsistencyRules consistency,
      @Nullable AccessPolicy previous) {
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    this.readMeter = previous == null ? new RateMeter(name, "read", nowNanos) : previous.readMeter;
    this.writeMeter =
        previous == null ? new RateMeter(name, "write", nowNanos) : previous.writeMeter;
    this.name = name;
    this.rights.addAll(rights);
    this.keyScope = new KeyScope(keyPrefixes);
    this.excludedNames = excludedFields.stream().map(field -> field.getBytes(UTF_8)).toList();
    this.readsLatest = readsLatest;
    this.consistency = consistency;
  }

  public String getName() {
    return name;
  }

  /** Returns false for a node, and for any client of a cluster without security. */
  public boolean isServiceIdentity() {
    return this != UNRESTRICTED && this != ANONYMOUS;
  }

  public RateMeter getReadMeter() {
    return readMeter;
  }

  public RateMeter getWriteMeter() {
    return writeMeter;
  }

  public Quota.Priority getPriority() {
    return priority;
  }

  public boolean isReadingLatest() {
    return readsLatest;
  }

  /** Returns the rules for this identity's requests, in a cluster that has {@code clusterRules}. */
  public ConsistencyRules getConsistency(ConsistencyRules clusterRules) {
    return this == UNRESTRICTED ? clusterRules : consistency.inheritFrom(clusterRules);
  }

  public boolean hasExcludedFields() {
    return !excludedNames.isEmpty();
  }

  public KeyScope getKeyScope() {
    return keyScope;
  }

  /** Returns true if some fields or keys are hidden from this identity. */
  public boolean isRestricted() {
    return hasExcludedFields() || keyScope.isLimited();
  }

  public boolean hasRight(Right right) {
    return rights.contains(right);
  }

  public void checkRight(Right right) {
    if (!hasRight(right)) {
      throw createRefusal("lacks the " + right + " right");
    }
  }

  /** Checks an admin command. It is logged unless it only lists something and is allowed. */
  public void checkAdminCommand(List<String> words) {
    boolean onlyLists = !words.isEmpty() && words.getFirst().startsWith("list-");
    if (!onlyLists || !hasRight(Right.ADMIN)) {
      AUDIT.info(
          "identity={} command={} allowed={}",
          name,
          URLEncoder.encode(String.join(" ", words), UTF_8),
          hasRight(Right.ADMIN));
    }
    checkRight(Right.ADMIN);
  }

  public void checkRead(Key key) {
    checkRight(Right.READ);
    checkKey(key);
  }

  /** Checks a write whose fields have been validated. */
  public void checkWrite(WriteRequest write) {
    if (this == UNRESTRICTED) {
      return;
    }
    if (write.isRestore()) {
      checkRestore();
    }
    if (write.masterSite() == WriteRequest.AUTOMATIC_MASTER) {
      checkRecordChange(write);
      return;
    }
    boolean isAllowed = false;
    try {
      checkRecordChange(write);
      checkRight(Right.ADMIN);
      isAllowed = true;
    } finally {
      auditMasterChange(write, isAllowed);
    }
  }

  private void checkRecordChange(WriteRequest write) {
    checkKey(write.key());
    if (write.operation() != Operation.MOVE) {
      checkRight(Right.WRITE);
      if (hasExcludedFields()) {
        checkFields(write);
      }
    }
    if (write.operation().readsField()) {
      checkRight(Right.READ);
    }
  }

  /** A backup without the excluded fields or keys would lose them unnoticed, so it is refused. */
  public void checkBackup() {
    if (isAuditDue(backupAuditNanos)) {
      AUDIT.info(
          "identity={} operation=BACKUP allowed={}",
          name,
          hasRight(Right.ADMIN) && hasRight(Right.READ) && !isRestricted());
    }
    checkRight(Right.READ);
    checkRight(Right.ADMIN);
    if (isRestricted()) {
      throw createRefusal("cannot take a backup, which would lack its excluded fields or keys");
    }
  }

  /** A closed cluster accepts a restore's writes, so the write right alone must not suffice. */
  public void checkRestore() {
    boolean isAllowed = rights.containsAll(RESTORE_RIGHTS) && !isRestricted();
    if (isAuditDue(restoreAuditNanos)) {
      AUDIT.info("identity={} operation=RESTORE allowed={}", name, isAllowed);
    }
    if (!isAllowed) {
      RESTORE_RIGHTS.forEach(this::checkRight);
      throw createRefusal(
          "cannot restore a backup or run a bulk load, because it has excluded fields or keys");
    }
  }

  /** Digests without the excluded fields or keys would pass replicas that differ in those. */
  public void checkDigests() {
    if (isRestricted()) {
      throw createRefusal("cannot compare replicas, because it has excluded fields or keys");
    }
  }

  /**
   * Returns a copy of the {@link RecordFormat} encoding at index 0, without the excluded fields.
   */
  public byte[] removeExcludedFields(byte[] record, int recordLength) {
    if (recordLength <= RecordFormat.HEADER_BYTES) {
      return Arrays.copyOf(record, recordLength);
    }
    return RecordFormat.selectFields(record, field -> !isExcluded(field));
  }

  public void checkKey(Key key) {
    if (!keyScope.contains(key)) {
      throw createRefusal("has no right to this key, which lacks its key prefixes");
    }
  }

  /** The decision never depends on the stored record, so a refusal reveals nothing about it. */
  private void checkFields(WriteRequest write) {
    boolean createsOnly =
        write.condition() == WriteRequest.IF_ABSENT
            || write.condition() == 0
            || write.condition() == WriteRequest.IF_NEW_IMPORT;
    if (write.operation() == Operation.DELETE
        || write.operation() == Operation.UPDATE_OR_DELETE
        || (write.operation() == Operation.REPLACE && !createsOnly)) {
      throw createRefusal("cannot replace or delete a record, which would erase excluded fields");
    }
    if (write.condition() == WriteRequest.IF_NO_OTHER_FIELD
        || write.condition() == WriteRequest.IF_TYPE_KEPT) {
      throw createRefusal("cannot test for other fields, which would reveal excluded ones");
    }
    if (write.expiry().setsTime() && !createsOnly) {
      throw createRefusal("cannot let a record expire, which would erase excluded fields");
    }
    if (write.expiry().kind() == ExpiryChange.Kind.NEVER && !createsOnly) {
      throw createRefusal("cannot remove an expiry time, which would prolong excluded fields");
    }
    for (FieldCursor field = new FieldCursor(write.fields(), 0); field.next(); ) {
      if (isExcluded(field)) {
        throw createRefusal("cannot change the field " + new String(field.copyName(), UTF_8));
      }
    }
  }

  private boolean isExcluded(FieldCursor field) {
    for (byte[] excludedName : excludedNames) {
      if (field.compareName(excludedName, 0, excludedName.length) == 0) {
        return true;
      }
    }
    return false;
  }

  private void auditMasterChange(WriteRequest write, boolean isAllowed) {
    if (write.operation() != Operation.MOVE
        && !isAuditDue(isAllowed ? bulkAuditNanos : bulkRefusalAuditNanos)) {
      return;
    }
    AUDIT.info(
        "identity={} operation={} key={} master_site={} allowed={}",
        name,
        write.operation(),
        URLEncoder.encode(new String(write.key().getBytes(), ISO_8859_1), ISO_8859_1),
        write.masterSite(),
        isAllowed);
  }

  private static boolean isAuditDue(AtomicLong dueNanos) {
    long nowNanos = System.nanoTime();
    boolean due = nowNanos - dueNanos.get() >= 0;
    if (due) {
      dueNanos.set(nowNanos + BULK_AUDIT_INTERVAL_NANOS);
    }
    return due;
  }

  private AuthorizationException createRefusal(String cause) {
    return new AuthorizationException("identity " + name + " " + cause);
  }
}
