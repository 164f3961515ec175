package io.lineal.protocol;

/** What a write does to its record. */
public enum Operation {
  /** Sets and removes fields. Creates the record if it is absent and a field is set. */
  UPDATE,
  /** Replaces all fields. */
  REPLACE,
  /** Erases the fields and leaves a tombstone. */
  DELETE,
  /** Changes the master site and no field. */
  MOVE,
  /** Adds to one {@linkplain Counters counter}, which is 0 if it is absent. */
  INCREMENT,
  /** Sets one field, unless the record has it. */
  SET_IF_ABSENT,
  /** Like {@link #UPDATE}, but deletes the record if that would leave it without a field. */
  UPDATE_OR_DELETE;

  /** Returns true if the write changes some fields, and keeps the others. */
  public boolean isPartial() {
    return this == UPDATE || this == UPDATE_OR_DELETE || readsField();
  }

  /** Returns true if the write's effect and its reply depend on the current value of its field. */
  public boolean readsField() {
    return this == INCREMENT || this == SET_IF_ABSENT;
  }
}
