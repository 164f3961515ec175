package io.lineal.client;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.alias.Aliases;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One committed version of a key, as a {@link ChangeFeed} delivers it. */
public record ChangeEvent(ChangePage.Entry entry) {
  /** What a consumer does with the event. */
  public enum Type {
    /** Set the fields of {@link #getRecord}, remove {@link #getRemovedNames}, keep the others. */
    UPDATE,
    /** Store {@link #getRecord}. Inserts and moves have this type, and some updates do. */
    REPLACE,
    /** Remove the record. */
    DELETE
  }

  public Type getType() {
    if (entry.kind() == ChangePage.Kind.DELTA) {
      return Type.UPDATE;
    }
    return RecordFormat.isPresent(entry.record(), 0) ? Type.REPLACE : Type.DELETE;
  }

  /** Returns true if the record was read as it was: versions before it may have been omitted. */
  public boolean isSnapshot() {
    return entry.kind() == ChangePage.Kind.SNAPSHOT;
  }

  public Key getKey() {
    return entry.key();
  }

  public long getVersion() {
    return RecordFormat.getVersion(entry.record(), 0);
  }

  /** Returns when the master ordered the write, or when the snapshot read the record. */
  public Instant getTime() {
    return Instant.ofEpochMilli(entry.timeMillis());
  }

  /** Returns the record; for {@link Type#UPDATE}, with only the fields that were set. */
  public VersionedRecord getRecord() {
    return new VersionedRecord(
        entry.key(),
        getType() == Type.UPDATE
            ? RecordFormat.selectFields(entry.record(), field -> !field.isRemoval())
            : entry.record());
  }

  /**
   * Returns all aliases of the record after this event, or null for an {@link Type#UPDATE} that has
   * not changed them.
   */
  public @Nullable List<String> getAliases() {
    return getType() == Type.UPDATE && !Aliases.hasList(entry.record())
        ? null
        : Aliases.listAliases(entry.record());
  }

  /** Returns the names of the fields that an {@link Type#UPDATE} removed. */
  public List<byte[]> getRemovedNames() {
    List<byte[]> names = new ArrayList<>();
    for (FieldCursor field = new VersionedRecord(entry.key(), entry.record()).createCursor();
        field.next(); ) {
      if (field.isRemoval()) {
        names.add(field.copyName());
      }
    }
    return names;
  }

  /**
   * Returns the record after this event. That is {@code previous} itself if it is not older, so
   * applying events again after a crash is harmless.
   *
   * @param previous the consumer's record or tombstone for the key, or null if it has none
   * @throws IllegalArgumentException if this is an update, and {@code previous} is not its base
   */
  public VersionedRecord applyTo(@Nullable VersionedRecord previous) {
    if (previous != null && previous.getVersion() >= getVersion()) {
      return previous;
    }
    if (getType() != Type.UPDATE) {
      return getRecord();
    }
    if (previous == null || previous.getVersion() != getVersion() - 1) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the update to version %d cannot be applied to %s",
              getVersion(),
              previous));
    }
    return new VersionedRecord(
        entry.key(), FieldMerger.applyDelta(previous.getEncoding(), entry.record(), 0));
  }

  /** Omits the fields, so that their values cannot reach a log. */
  @Override
  public String toString() {
    return getType() + " of " + getKey() + " to version " + getVersion();
  }
}
