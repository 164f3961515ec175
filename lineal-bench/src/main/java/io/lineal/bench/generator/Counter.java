package io.lineal.bench.generator;

import java.util.Locale;

/** The events that a {@link Tally} counts. */
public enum Counter {
  /** Operations that were answered, failed conditions included. */
  GOOD_OPERATIONS,
  /** Operations that were refused, timed out, failed or were not sent. */
  ERRORS,
  /** Errors that are requests which the generator skipped because it was behind. */
  UNSENT_REQUESTS,
  COMMITS,
  FAILED_CONDITIONS,
  /** Deletes of a key that was already absent. */
  UNCHANGED_WRITES,
  /** Commits that created a key that never existed. */
  NEW_KEYS,
  RECORDS_READ,
  RECORDS_NOT_FOUND,
  BYTES_READ,
  MOVES,
  /** Commits after which the fifth consecutive write from one site would still be remote. */
  LATE_MOVES,
  /** Moves that followed a single remote write. */
  PREMATURE_MOVES;

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
