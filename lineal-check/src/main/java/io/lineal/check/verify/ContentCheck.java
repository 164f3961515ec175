package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Replays a key's timeline and compares every read with the result. After a version whose write is
 * not known, a field has a set of possible values, which the next read narrows.
 */
final class ContentCheck {
  /** The value of a field that the record does not have. Call IDs are positive. */
  private static final long ABSENT = 0;

  private final Timeline timeline;
  private final Consumer<Violation> violations;
  private final Map<Long, Call> writesById = new HashMap<>();
  private final Map<String, Set<Long>> possibleValues = new HashMap<>();
  private long foldedVersion;

  ContentCheck(Timeline timeline, Consumer<Violation> violations) {
    this.timeline = timeline;
    this.violations = violations;
    for (Call call : timeline.getCalls()) {
      for (String field : call.request().setFields()) {
        writesById.put(call.id(), call);
        possibleValues.put(field, Set.of(ABSENT));
      }
    }
  }

  /** Stops at the first violation, because the state after it is undefined. */
  void checkKey() {
    Call previousRead = null;
    for (Call read : timeline.getVersionedCalls()) {
      if (!read.isSuccessfulRead()) {
        continue;
      }
      if (previousRead != null
          && previousRead.getVersion() == read.getVersion()
          && !previousRead.response().fields().equals(read.response().fields())) {
        violations.accept(Violation.of("P8", "one version has two contents", previousRead, read));
        return;
      }
      Optional<Violation> violation = checkSources(read).or(() -> checkFields(read));
      if (violation.isPresent()) {
        violations.accept(violation.get());
        return;
      }
      previousRead = read;
    }
  }

  /** Checks the write that each value names, whatever its version. */
  private Optional<Violation> checkSources(Call read) {
    Map<String, Long> fields = read.response().fields();
    for (Map.Entry<String, Long> field : fields.entrySet()) {
      Call write = writesById.get(field.getValue());
      if (write == null || !write.request().setFields().contains(field.getKey())) {
        return Optional.of(
            Violation.of("P4", "no write stored the value of " + field.getKey(), read));
      }
      if (write.startNanos() > read.endNanos()) {
        return Optional.of(
            Violation.of("P4", "a read shows a write that began after it", read, write));
      }
      if (!write.isAcknowledgedWrite() && !write.isIndeterminateWrite()) {
        return Optional.of(
            Violation.of("T3", "a read shows a write that definitely failed", write, read));
      }
      if (field.getKey().equals(Request.WRITER_FIELD)
          && write.isIndeterminateWrite()
          && !write.request().setFields().stream()
              .allMatch(name -> field.getValue().equals(fields.get(name)))) {
        return Optional.of(Violation.of("P9", "a read shows part of a write", write, read));
      }
    }
    return Optional.empty();
  }

  private Optional<Violation> checkFields(Call read) {
    while (foldedVersion < read.getVersion()) {
      List<Call> writes = findPossibleWrites(foldedVersion + 1);
      if (writes.isEmpty()) {
        return Optional.of(
            Violation.of(
                "P4",
                String.format(
                    Locale.ROOT,
                    "a read depends on version %d, which no write committed",
                    foldedVersion + 1),
                read));
      }
      possibleValues.replaceAll((field, values) -> applyWrites(writes, field, values));
      foldedVersion++;
    }
    for (Map.Entry<String, Set<Long>> field : possibleValues.entrySet()) {
      long value = read.response().fields().getOrDefault(field.getKey(), ABSENT);
      if (!field.getValue().contains(value)) {
        return Optional.of(describeMismatch(read, field.getKey(), field.getValue()));
      }
      field.setValue(Set.of(value));
    }
    return Optional.empty();
  }

  private List<Call> findPossibleWrites(long version) {
    Call write = timeline.getWrites().get(version);
    return write != null
        ? List.of(write)
        : timeline.findCandidates(version).stream().map(Timeline.Candidate::write).toList();
  }

  private static Set<Long> applyWrites(List<Call> writes, String field, Set<Long> previousValues) {
    Set<Long> values = new HashSet<>();
    for (Call write : writes) {
      if (write.request().overwritesField(field)) {
        values.add(write.request().setFields().contains(field) ? write.id() : ABSENT);
      } else {
        values.addAll(previousValues);
      }
    }
    return values;
  }

  private Violation describeMismatch(Call read, String field, Set<Long> expectedValues) {
    Call lastWrite =
        timeline.getWrites().headMap(read.getVersion(), true).descendingMap().values().stream()
            .filter(write -> write.request().overwritesField(field))
            .findFirst()
            .orElse(read);
    Call writer =
        writesById.get(read.response().fields().getOrDefault(Request.WRITER_FIELD, ABSENT));
    if (writer != null
        && !field.equals(Request.WRITER_FIELD)
        && lastWrite.endNanos() < writer.startNanos()) {
      return Violation.of(
          "P12",
          "a read shows a write without the earlier change of " + field,
          lastWrite,
          writer,
          read);
    }
    return Violation.of(
        "P4",
        "%s differs from the timeline; expected the value of one of the calls %s (0: absent)"
            .formatted(field, expectedValues),
        lastWrite,
        read);
  }
}
