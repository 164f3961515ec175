package io.lineal.client;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Counters;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Utf8;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.AliasChange;
import io.lineal.protocol.alias.Aliases;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable description of a write and its options, such as {@code Write.update(Map.of("email",
 * email)).ifVersion(7)}.
 */
public final class Write {
  private final Operation operation;
  private final byte[] fields;
  private final long condition;
  private final int siteCount;
  private final int masterSite;
  private final ExpiryChange expiry;
  private final @Nullable Duration timeout;
  private final @Nullable Long deadlineNanos;
  private final @Nullable WriteLink link;
  private final @Nullable IdempotencyKey idempotencyKey;

  /** The mutable form, from which each variant of a write is built. */
  private static final class Builder {
    final Operation operation;
    byte[] fields;
    long condition = WriteRequest.UNCONDITIONAL;
    int siteCount = WriteRequest.DEFAULT_SITE_COUNT;
    int masterSite = WriteRequest.AUTOMATIC_MASTER;
    ExpiryChange expiry = ExpiryChange.DEFAULT;
    @Nullable Duration timeout;
    @Nullable Long deadlineNanos;
    @Nullable WriteLink link;
    @Nullable IdempotencyKey idempotencyKey;

    Builder(Operation operation, byte[] fields) {
      this.operation = operation;
      this.fields = fields;
    }
  }

  private Write(Builder builder) {
    operation = builder.operation;
    fields = builder.fields;
    condition = builder.condition;
    siteCount = builder.siteCount;
    masterSite = builder.masterSite;
    expiry = builder.expiry;
    timeout = builder.timeout;
    deadlineNanos = builder.deadlineNanos;
    link = builder.link;
    idempotencyKey = builder.idempotencyKey;
  }

  private Write(Operation operation, byte[] fields) {
    this(new Builder(operation, fields));
  }

  private Builder toBuilder() {
    Builder builder = new Builder(operation, fields);
    builder.condition = condition;
    builder.siteCount = siteCount;
    builder.masterSite = masterSite;
    builder.expiry = expiry;
    builder.timeout = timeout;
    builder.deadlineNanos = deadlineNanos;
    builder.link = link;
    builder.idempotencyKey = idempotencyKey;
    return builder;
  }

  /** Sets {@code fields}, keeps the others, and creates the record if it is absent. */
  public static Write update(Map<String, String> fields) {
    return update(fields, List.of());
  }

  /** Sets {@code fields} and removes {@code removedNames}, atomically. */
  public static Write update(Map<String, String> fields, Collection<String> removedNames) {
    return new Write(Operation.UPDATE, encodeFields(fields, removedNames));
  }

  /**
   * Applies changes from {@link FieldsBuilder#build}, which the caller must not modify afterwards.
   */
  public static Write update(byte[] encodedChanges) {
    FieldsFormat.validate(encodedChanges, true);
    return new Write(Operation.UPDATE, encodedChanges);
  }

  /**
   * For Redis's {@code HDEL}: like {@link #update(byte[])}, but deletes the record with its last
   * field.
   */
  public static Write updateOrDelete(byte[] encodedChanges) {
    FieldsFormat.validate(encodedChanges, true);
    return new Write(Operation.UPDATE_OR_DELETE, encodedChanges);
  }

  /** Replaces all fields and aliases of the record, and creates it if it is absent. */
  public static Write replace(Map<String, String> fields) {
    return new Write(Operation.REPLACE, encodeFields(fields, List.of()));
  }

  /**
   * Stores fields from {@link FieldsBuilder#build}, which the caller must not modify afterwards.
   */
  public static Write replace(byte[] encodedFields) {
    FieldsFormat.validate(encodedFields, false);
    return new Write(Operation.REPLACE, encodedFields);
  }

  /**
   * Adds {@code amount} to the field {@code name} at the record's master. The field is a 64-bit
   * decimal integer, or absent and then 0. {@link WriteResult#value} is the sum. The write is
   * refused with {@code NOT_AN_INTEGER} or {@code OVERFLOW} if there is none.
   */
  public static Write increment(String name, long amount) {
    return increment(Arguments.encodeFieldName(name), amount);
  }

  public static Write increment(byte[] name, long amount) {
    return new Write(Operation.INCREMENT, Counters.encodeField(name, amount));
  }

  /** Sets the field {@code name} unless the record has it, as {@link WriteResult#changed} says. */
  public static Write setIfAbsent(String name, String value) {
    return setIfAbsent(Arguments.encodeFieldName(name), Utf8.encodeText(value, "a field value"));
  }

  public static Write setIfAbsent(byte[] name, byte[] value) {
    return new Write(Operation.SET_IF_ABSENT, new FieldsBuilder().set(name, value).build());
  }

  /**
   * Changes only the expiry time. {@link WriteResult#changed} is false if the record is absent, if
   * the condition of {@code change} is not met, or if there is no expiry time to remove.
   */
  public static Write expire(ExpiryChange change) {
    return update(Map.of()).withExpiry(change);
  }

  public static Write delete() {
    return new Write(Operation.DELETE, Bytes.EMPTY);
  }

  /** Makes {@code site} the record's master, and changes no field. */
  public static Write move(int site) {
    return new Write(Operation.MOVE, Bytes.EMPTY).withMasterSite(site);
  }

  /** Returns {@code request}, with its ID and deadline. */
  static Write fromRequest(WriteRequest request) {
    Builder builder = new Builder(request.operation(), request.fields());
    builder.condition = request.condition();
    builder.siteCount = request.siteCount();
    builder.masterSite = request.masterSite();
    builder.expiry = request.expiry();
    builder.deadlineNanos = request.deadlineNanos();
    builder.link = new WriteLink(request.writeId(), request.predecessorId(), request.stamp());
    return new Write(builder);
  }

  /**
   * Gives the record {@code aliases}, atomically with this update or replacement. An update keeps
   * the record's other aliases, and a replacement keeps none. The write fails with {@link
   * AliasTakenException} if another record has one.
   */
  public Write withAliases(Collection<String> aliases) {
    return withAliasChange(new AliasChange(List.copyOf(aliases), List.of()));
  }

  public Write withAliases(String... aliases) {
    return withAliases(List.of(aliases));
  }

  /** Removes those of {@code aliases} that the record has, atomically with this update. */
  public Write withoutAliases(Collection<String> aliases) {
    return withAliasChange(new AliasChange(List.of(), List.copyOf(aliases)));
  }

  public Write withoutAliases(String... aliases) {
    return withoutAliases(List.of(aliases));
  }

  private Write withAliasChange(AliasChange change) {
    if (change.equals(AliasChange.NONE)) {
      return this;
    }
    AliasChange.checkOperation(operation);
    Builder builder = toBuilder();
    builder.fields = change.addTo(fields);
    return new Write(builder);
  }

  /** Only a restore copies the stored form of aliases. */
  void checkNotReserved(Key key) {
    if (condition != WriteRequest.IF_RESTORING && condition != WriteRequest.IF_RESTORING_CHANGES) {
      Aliases.checkNotReserved(key, fields);
    }
  }

  /** Commits only if the record is at {@code version}; 0 means that the key never existed. */
  public Write ifVersion(long version) {
    Limits.checkRange("version", version, 0, Long.MAX_VALUE);
    return withCondition(version);
  }

  public Write ifAbsent() {
    return withCondition(WriteRequest.IF_ABSENT);
  }

  public Write ifPresent() {
    return withCondition(WriteRequest.IF_PRESENT);
  }

  /** For Redis's {@code INCR}: an increment requires that the record has no other field. */
  public Write ifNoOtherField() {
    return withCondition(WriteRequest.IF_NO_OTHER_FIELD);
  }

  /** For Redis's {@code HSET}: a partial write requires that it adds no field to a string. */
  public Write ifTypeKept() {
    return withCondition(WriteRequest.IF_TYPE_KEPT);
  }

  /** For {@code lineal restore}: the only writes that a cluster accepts during a restore. */
  public Write ifRestoring() {
    return withCondition(WriteRequest.IF_RESTORING);
  }

  /** Like {@link #ifRestoring}, but the write also changes a present record. */
  public Write ifRestoringChanges() {
    return withCondition(WriteRequest.IF_RESTORING_CHANGES);
  }

  /**
   * For {@code lineal import}: requires a key that never existed or, if {@code overwrite} is true,
   * a record that only such writes have changed.
   */
  public Write ifImportable(boolean overwrite) {
    return withCondition(overwrite ? WriteRequest.IF_NEW_OR_IMPORTED : WriteRequest.IF_NEW_IMPORT);
  }

  /**
   * Delays the acknowledgement until {@code count} sites have committed the write. The default is
   * 1, unless the operator has set another.
   */
  public Write withSiteCount(int count) {
    Limits.checkRange("siteCount", count, 1, Limits.MAX_SITE_COUNT);
    Builder builder = toBuilder();
    builder.siteCount = count;
    return new Write(builder);
  }

  /** Names the site that masters the record after this write. */
  public Write withMasterSite(int site) {
    Limits.checkRange("masterSite", site, 0, Limits.MAX_SITE_COUNT - 1);
    Builder builder = toBuilder();
    builder.masterSite = site;
    return new Write(builder);
  }

  /**
   * Sets, keeps or removes the record's expiry time, atomically with this write. Without it, a
   * replacement removes the expiry time, and other writes keep it.
   */
  public Write withExpiry(ExpiryChange change) {
    change.checkOperation(operation);
    Builder builder = toBuilder();
    builder.expiry = change;
    return new Write(builder);
  }

  /**
   * For a copy of a record: sets its {@linkplain VersionedRecord#getExpiryTime time}, if it has
   * one.
   */
  public Write withExpiryTime(@Nullable Instant time) {
    return time == null ? this : withExpiry(ExpiryChange.at(time));
  }

  public Write withTimeout(Duration newTimeout) {
    Builder builder = toBuilder();
    builder.timeout = Arguments.checkTimeout(newTimeout);
    return new Write(builder);
  }

  /**
   * Makes the write safe to repeat with the same {@code key}, also from another client or site.
   * Each repeat gets the first result or failed condition. A failure that does not rule out another
   * call's attempt is an {@link UnknownOutcomeException}.
   */
  public Write withIdempotencyKey(IdempotencyKey key) {
    Builder builder = toBuilder();
    builder.idempotencyKey = key;
    return new Write(builder);
  }

  @Nullable IdempotencyKey getIdempotencyKey() {
    return idempotencyKey;
  }

  /**
   * For a front end: the write cannot commit after {@code nanos} on this process's {@link
   * io.lineal.protocol.DeadlineClock}, even if a pause delays the start of its timeout.
   */
  public Write withDeadline(long nanos) {
    Builder builder = toBuilder();
    builder.deadlineNanos = nanos;
    return new Write(builder);
  }

  /** For a front end: gives the write its ID, and the write that it must follow (T6). */
  public Write withLink(WriteLink newLink) {
    Builder builder = toBuilder();
    builder.link = newLink;
    return new Write(builder);
  }

  public @Nullable WriteLink getLink() {
    return link;
  }

  @Nullable Long getDeadlineNanos() {
    return deadlineNanos;
  }

  public boolean isIncrement() {
    return operation == Operation.INCREMENT;
  }

  /** Returns the site count, or {@link WriteRequest#DEFAULT_SITE_COUNT} if none was named. */
  public int getSiteCount() {
    return siteCount;
  }

  /** Returns the timeout, or null for the client's default. */
  public @Nullable Duration getTimeout() {
    return timeout;
  }

  /** Returns this write as one attempt on {@code key}. */
  public WriteRequest toRequest(long requestId, Key key, long deadlineNanos, long writeId) {
    return new WriteRequest(
        requestId,
        key,
        deadlineNanos,
        writeId,
        operation,
        fields,
        condition,
        siteCount,
        masterSite,
        expiry,
        link == null ? WriteRequest.NO_PREDECESSOR : link.predecessorId(),
        link == null ? null : link.stamp());
  }

  int getFieldsLength() {
    return fields.length;
  }

  /** Dropping a condition would let the write commit where the caller expects it to fail. */
  private Write withCondition(long newCondition) {
    boolean replacesVersion = condition >= 0 && newCondition >= 0;
    if (condition != WriteRequest.UNCONDITIONAL && condition != newCondition && !replacesVersion) {
      throw new IllegalArgumentException(
          "a write takes one condition of ifVersion, ifAbsent and ifPresent, and already has one");
    }
    Builder builder = toBuilder();
    builder.condition = newCondition;
    return new Write(builder);
  }

  private static byte[] encodeFields(Map<String, String> fields, Collection<String> removedNames) {
    FieldsBuilder builder = new FieldsBuilder();
    fields.forEach(
        (name, value) ->
            builder.set(Arguments.encodeFieldName(name), Utf8.encodeText(value, "a field value")));
    removedNames.forEach(name -> builder.remove(Arguments.encodeFieldName(name)));
    return builder.build();
  }
}
