package io.lineal.simulator;

import io.lineal.protocol.WriteRequest;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** One client write, across all its attempts. Its deadline is in simulated time. */
final class Write {
  final WriteRequest request;

  /** The attempts that a replica has received and has not refused. */
  int openAttemptCount;

  /** The version that it committed, or 0. */
  long version;

  /** The versions that it committed at sites that were taken over, and that did not survive. */
  final Set<Long> lostVersions = new HashSet<>();

  boolean acknowledged;

  Write(WriteRequest request) {
    this.request = request;
  }

  boolean isCommitted() {
    return version > 0;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "write %x (%s %s if %d, sites %d, master %d)",
        request.writeId(),
        request.operation(),
        request.key(),
        request.condition(),
        request.siteCount(),
        request.masterSite());
  }
}
