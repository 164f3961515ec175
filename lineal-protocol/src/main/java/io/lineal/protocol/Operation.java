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
  MOVE
}
