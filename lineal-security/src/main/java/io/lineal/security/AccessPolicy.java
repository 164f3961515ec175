package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.lineal.config.ConsistencyRules;
import io.lineal.core.feed.FeedCursor;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.AliasChange;
import io.lineal.protocol.alias.AliasEntry;
import io.lineal.protocol.alias.Aliases;
import io.lineal.protocol.alias.ReservedField;
import io.lineal.security.audit.AuditEvent;
import io.lineal.security.audit.AuditLog;
import io.lineal.security.audit.AuditStream;
import io.lineal.security.audit.Origin;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what one identity may do on one connection, on the native, HTTP and Redis interfaces
 * alike. Each check adds its event to the audit log, and throws {@link AuthorizationException} if
 * it fails. No decision depends on a stored record, so a refusal reveals nothing. Thread-safe.
 */
public final class AccessPolicy {
  /** For a node's own requests, and for every client of a cluster without security. */
  public static final AccessPolicy UNRESTRICTED =
      Grant.forNode("self", AuditLog.DISCARDING).sharedPolicy;

  /** For a request that has not been authenticated. */
  public static final AccessPolicy ANONYMOUS = Grant.forAnonymous().sharedPolicy;

  private static final Logger LOG = LoggerFactory.getLogger(AccessPolicy.class);

  // The actions and reasons of the audit log; see docs/audit-log.md.
  private static final String READ = "read";
  private static final String SCAN = "scan";
  private static final String FEED = "feed";
  private static final String BACKUP = "backup";
  private static final String RESTORE = "restore";
  private static final String VERIFY = "verify";
  private static final String LIST_KEYS = "list_keys";
  private static final String ADMIN_COMMAND = "admin_command";
  private static final String HIDDEN_FIELD = "hidden_field";

  private static final Map<Operation, String> WRITE_ACTIONS =
      Arrays.stream(Operation.values())
          .collect(toMap(value -> value, value -> value.name().toLowerCase(Locale.ROOT)));

  private final Grant grant;
  private final Origin origin;

  AccessPolicy(Grant grant, Origin origin) {
    this.grant = grant;
    this.origin = origin;
  }

  Grant getGrant() {
    return grant;
  }

  /** Returns the same object for all connections of this identity. */
  public AccessPolicy getSharedPolicy() {
    return grant.sharedPolicy;
  }

  public String getName() {
    return grant.identity.name();
  }

  /** Returns false for a node, and for any client of a cluster without security. */
  public boolean isServiceIdentity() {
    return grant.isService;
  }

  /** T7: keeps the idempotency keys of service identities apart. */
  public long scopeWriteId(long writeId) {
    return isServiceIdentity() ? IdempotencyStamp.deriveWriteId(writeId, getName()) : writeId;
  }

  public RateMeter getReadMeter() {
    return grant.readMeter;
  }

  public RateMeter getWriteMeter() {
    return grant.writeMeter;
  }

  public Quota.Priority getPriority() {
    return grant.identity.quota().priority();
  }

  public boolean isReadingLatest() {
    return grant.identity.readsLatest();
  }

  /** Returns the rules for this identity's requests, in a cluster that has {@code clusterRules}. */
  public ConsistencyRules getConsistency(ConsistencyRules clusterRules) {
    return grant.isService ? grant.identity.consistency().inheritFrom(clusterRules) : clusterRules;
  }

  /** Returns true if the identity has allowed or excluded fields. */
  public boolean hasHiddenFields() {
    return grant.fieldScope.isLimited();
  }

  public KeyScope getKeyScope() {
    return grant.keyScope;
  }

  /** Returns true if some fields or keys are hidden from this identity. */
  public boolean isRestricted() {
    return hasHiddenFields() || grant.keyScope.isLimited();
  }

  /** Returns true if a read needs neither {@link #checkRead} nor {@link #removeHiddenFields}. */
  public boolean isReadUnchecked() {
    return hasRight(Right.READ) && !isRestricted() && !grant.identity.auditsAccess();
  }

  public boolean hasRight(Right right) {
    return grant.rights.contains(right);
  }

  public void checkRight(Right right) {
    checkRight(right, right.toString(), null);
  }

  /** Checks a key of a request that has several, before any of them is used. */
  public void checkKey(Key key) {
    checkKey("use_key", key);
  }

  /** Checks an admin command. It is logged unless it only lists something and is allowed. */
  public void checkAdminCommand(List<String> words) {
    String command = String.join(" ", words);
    if (!hasRight(Right.ADMIN)) {
      throw denyRight(Right.ADMIN, ADMIN_COMMAND, null, command);
    }
    if (!command.startsWith("list-")) {
      addEvent(AuditStream.ADMIN, ADMIN_COMMAND, null, command);
      if (this == UNRESTRICTED) { // A cluster without security has no audit log.
        LOG.info("Admin command {}", URLEncoder.encode(command, UTF_8));
      }
    }
  }

  public void checkRead(Key key) {
    checkRight(Right.READ, READ, key);
    if (!Aliases.isEntryKey(key)) {
      checkKey(READ, key);
    } else if (!key.equals(Aliases.MARKER_KEY)) {
      checkAlias(READ, key, Aliases.getAlias(key));
    }
    if (grant.identity.auditsAccess()) {
      addEvent(AuditStream.ACCESS, READ, key, null);
    }
  }

  /** Checks a write whose fields have been validated. */
  public void checkWrite(WriteRequest write) {
    if (this == UNRESTRICTED) {
      return;
    }
    String action = WRITE_ACTIONS.get(write.operation());
    if (write.isRestore()) {
      checkRestore();
    }
    checkRecordChange(write, requireNonNull(action));
    if (write.masterSite() != WriteRequest.AUTOMATIC_MASTER) {
      checkMasterChange(write);
    }
    if (grant.identity.auditsAccess()) {
      addEvent(AuditStream.ACCESS, action, write.key(), null);
    }
  }

  /** Checks the request for one page. Its reply must pass {@link #filterScan}. */
  public void checkScan() {
    checkBulkRead(SCAN);
  }

  /** Checks the request for one page. Its reply must pass {@link #filterChanges}. */
  public void checkFeed() {
    checkBulkRead(FEED);
  }

  /** Checks a request for hot keys or slow requests, which list the keys of a scan. */
  public void checkKeyListing() {
    checkBulkRead(LIST_KEYS);
  }

  /** A backup without the hidden fields or keys would lose them unnoticed, so it is refused. */
  public void checkBackup() {
    checkRight(Right.READ, BACKUP, null);
    checkRight(Right.ADMIN, BACKUP, null);
    checkUnrestricted(BACKUP, "cannot take a backup, which would lack its excluded fields or keys");
    addEvent(AuditStream.BULK, BACKUP, null, null);
  }

  /** A closed cluster accepts a restore's writes, so the write right alone must not suffice. */
  public void checkRestore() {
    checkRight(Right.ADMIN, RESTORE, null);
    checkRight(Right.READ, RESTORE, null);
    checkRight(Right.WRITE, RESTORE, null);
    checkUnrestricted(
        RESTORE,
        "cannot restore a backup or run a bulk load, because it has excluded fields or keys");
    addEvent(AuditStream.BULK, RESTORE, null, null);
  }

  /** Digests without the hidden fields or keys would pass replicas that differ in those. */
  public void checkDigests() {
    checkRight(Right.READ, VERIFY, null);
    checkUnrestricted(VERIFY, "cannot compare replicas, because it has excluded fields or keys");
    addEvent(AuditStream.BULK, VERIFY, null, null);
  }

  /** Returns false if {@link #removeHiddenFields} would return an equal record. */
  public boolean mayHideParts(byte[] record, int recordLength) {
    return hasHiddenFields()
        || (grant.keyScope.isLimited()
            && recordLength > RecordFormat.HEADER_BYTES
            && ReservedField.isAnyIn(record, RecordFormat.HEADER_BYTES));
  }

  /**
   * Returns a copy of the {@link RecordFormat} encoding at index 0, without the hidden fields and
   * aliases. The entry of an alias whose record is out of scope becomes absent.
   */
  public byte[] removeHiddenFields(byte[] record, int recordLength) {
    if (recordLength <= RecordFormat.HEADER_BYTES) {
      return Arrays.copyOf(record, recordLength);
    }
    AliasEntry entry = AliasEntry.parse(record);
    if (entry != null) {
      return grant.keyScope.contains(entry.owner())
          ? Arrays.copyOf(record, recordLength)
          : RecordFormat.createHeader(0, 0);
    }
    return Aliases.selectAliases(
        RecordFormat.selectFields(
            record, field -> grant.fieldScope.contains(field) || ReservedField.ALIASES.isAt(field)),
        grant.keyScope::containsAlias);
  }

  /** Returns the part of {@code page} that the identity may see, and logs it. */
  public ScanPage filterScan(ScanPage page) {
    KeyScope scope = grant.keyScope;
    ScanPage visible =
        isRestricted()
            ? new ScanPage(
                page.entries().stream()
                    .filter(entry -> scope.contains(entry.key()))
                    .map(entry -> new ScanPage.Entry(entry.key(), filterRecord(entry.record())))
                    .toList(),
                page.next() == null ? null : scope.maskPosition(page.next()))
            : page;
    logScan(visible.entries(), ScanPage.Entry::key);
    return visible;
  }

  /** Logs the records of a scan that its caller has filtered. */
  public <T> void logScan(List<T> records, Function<T, Key> keyGetter) {
    logRecords(SCAN, records, keyGetter);
  }

  /** Like {@link #filterScan}, for a page of the feed of {@code partition}. */
  public ChangePage filterChanges(ChangePage page, int partition, int partitionCount) {
    ChangePage visible = page;
    if (isRestricted()) {
      KeyScope scope = grant.keyScope;
      FeedCursor position = FeedCursor.parse(page.position(), partition, partitionCount);
      visible =
          page.withPosition(position.mapScanPosition(scope::maskPosition).encode())
              .withEntries(
                  page.entries().stream()
                      .filter(entry -> scope.contains(entry.key()))
                      .map(
                          entry ->
                              new ChangePage.Entry(
                                  entry.kind(),
                                  entry.key(),
                                  entry.timeMillis(),
                                  filterRecord(entry.record())))
                      .toList());
    }
    logRecords(FEED, visible.entries(), ChangePage.Entry::key);
    return visible;
  }

  /** Logs the reply to a request that has passed {@link #checkBackup}. */
  public void logBackup(ChangePage page) {
    logRecords(BACKUP, page.entries(), ChangePage.Entry::key);
  }

  /** Logs the reply to a request that has passed {@link #checkDigests}. */
  public void logDigests(ScanPage page) {
    logRecords(VERIFY, page.entries(), ScanPage.Entry::key);
  }

  private byte[] filterRecord(byte[] record) {
    return removeHiddenFields(record, record.length);
  }

  private void checkRecordChange(WriteRequest write, String action) {
    checkKey(action, write.key());
    if (write.operation() != Operation.MOVE) {
      checkRight(Right.WRITE, action, write.key());
      String cause = hasHiddenFields() ? findHiddenFieldUse(write) : null;
      if (cause != null) {
        throw denyRequest(action, write.key(), HIDDEN_FIELD, null, cause);
      }
    }
    if (write.operation().readsField()) {
      checkRight(Right.READ, action, write.key());
    }
    if (grant.isService && !write.isRestore() && Aliases.isReserved(write.key(), write.fields())) {
      throw denyRequest(
          action, write.key(), "reserved_name", null, "cannot write a reserved key or field");
    }
    if (AliasChange.isIn(write.fields())) {
      AliasChange.parse(write.fields())
          .listNamedAliases()
          .forEach(alias -> checkAlias(action, write.key(), alias));
    }
  }

  private void checkAlias(String action, Key key, String alias) {
    if (!grant.keyScope.containsAlias(alias)) {
      throw denyRequest(
          action,
          key,
          "key_prefix",
          null,
          "has no right to this alias, which starts with none of its key prefixes");
    }
  }

  /** An import names the master site in each of its writes, so those are only counted. */
  private void checkMasterChange(WriteRequest write) {
    boolean isMove = write.operation() == Operation.MOVE;
    String action = isMove ? "move" : "write_with_master";
    String detail = "master_site=" + write.masterSite();
    if (!hasRight(Right.ADMIN)) {
      throw denyRight(Right.ADMIN, action, write.key(), detail);
    }
    addEvent(isMove ? AuditStream.ADMIN : AuditStream.BULK, action, write.key(), detail);
  }

  /** Returns why {@code write} could change or reveal a hidden field, or null if it cannot. */
  private @Nullable String findHiddenFieldUse(WriteRequest write) {
    boolean createsOnly =
        write.condition() == WriteRequest.IF_ABSENT
            || write.condition() == 0
            || write.condition() == WriteRequest.IF_NEW_IMPORT;
    if (write.operation() == Operation.DELETE
        || write.operation() == Operation.UPDATE_OR_DELETE
        || (write.operation() == Operation.REPLACE && !createsOnly)) {
      return "cannot replace or delete a record, which would erase excluded fields";
    }
    if (write.condition() == WriteRequest.IF_NO_OTHER_FIELD
        || write.condition() == WriteRequest.IF_TYPE_KEPT) {
      return "cannot test for other fields, which would reveal excluded ones";
    }
    if (write.expiry().setsTime() && !createsOnly) {
      return "cannot let a record expire, which would erase excluded fields";
    }
    if (write.expiry().kind() == ExpiryChange.Kind.NEVER && !createsOnly) {
      return "cannot remove an expiry time, which would prolong excluded fields";
    }
    for (FieldCursor field = new FieldCursor(write.fields(), 0); field.next(); ) {
      if (!grant.fieldScope.contains(field) && !ReservedField.ALIAS_CHANGE.isAt(field)) {
        return "cannot change the field " + new String(field.copyName(), UTF_8);
      }
    }
    return null;
  }

  private void checkBulkRead(String action) {
    checkRight(Right.READ, action, null);
    addEvent(AuditStream.BULK, action, null, null);
  }

  private void checkRight(Right right, String action, @Nullable Key key) {
    if (!hasRight(right)) {
      throw denyRight(right, action, key, null);
    }
  }

  private void checkKey(String action, Key key) {
    if (!grant.keyScope.contains(key)) {
      throw denyRequest(
          action,
          key,
          "key_prefix",
          null,
          "has no right to this key, which lacks its key prefixes");
    }
  }

  private void checkUnrestricted(String action, String cause) {
    if (isRestricted()) {
      throw denyRequest(action, null, "restricted_identity", null, cause);
    }
  }

  private AuthorizationException denyRight(
      Right right, String action, @Nullable Key key, @Nullable String detail) {
    return denyRequest(
        action, key, "no_" + right + "_right", detail, "lacks the " + right + " right");
  }

  /** {@code cause} can name a field, so only the client gets it. */
  private AuthorizationException denyRequest(
      String action, @Nullable Key key, String reason, @Nullable String detail, String cause) {
    grant.auditLog.addEvent(
        new AuditEvent(AuditStream.DENIED, action, grant.auditName, origin, key, reason, detail));
    return new AuthorizationException("identity " + getName() + " " + cause);
  }

  /** The entry of an alias is no user's record, but it names one, so it has an access event. */
  private <T> void logRecords(String action, List<T> records, Function<T, Key> keyGetter) {
    int recordCount = 0;
    for (T record : records) {
      recordCount += Aliases.isEntryKey(keyGetter.apply(record)) ? 0 : 1;
    }
    if (recordCount > 0) {
      grant.auditLog.addRecordCount(createEvent(AuditStream.BULK, action, null, null), recordCount);
    }
    if (grant.identity.auditsAccess()) {
      for (T record : records) {
        addEvent(AuditStream.ACCESS, action, keyGetter.apply(record), null);
      }
    }
  }

  private void addEvent(
      AuditStream stream, String action, @Nullable Key key, @Nullable String detail) {
    grant.auditLog.addEvent(createEvent(stream, action, key, detail));
  }

  private AuditEvent createEvent(
      AuditStream stream, String action, @Nullable Key key, @Nullable String detail) {
    return new AuditEvent(stream, action, grant.auditName, origin, key, null, detail);
  }
}
