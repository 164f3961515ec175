package io.lineal.protocol.alias;

import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The aliases that a write adds and removes, each sorted. It travels among the write's fields, as
 * {@link ReservedField#ALIAS_CHANGE}.
 */
public record AliasChange(List<String> added, List<String> removed) {
  public static final AliasChange NONE = new AliasChange(List.of(), List.of());

  /**
   * Is added to the operation code of an encoded write that has a change. An earlier release then
   * rejects the write, instead of storing the change as a field.
   */
  public static final int OPERATION_FLAG = 0x10;

  private static final String ADDED_PREFIX = "+";
  private static final String REMOVED_PREFIX = "-";

  public AliasChange {
    added = checkAliases(added, "the number of added aliases");
    removed = checkAliases(removed, "the number of removed aliases");
    if (!Collections.disjoint(added, removed)) {
      throw new IllegalArgumentException("a write both adds and removes an alias");
    }
  }

  private static List<String> checkAliases(List<String> aliases, String countName) {
    List<String> sorted = aliases.stream().map(Aliases::checkAlias).distinct().sorted().toList();
    Limits.checkRange(countName, sorted.size(), 0, Aliases.MAX_COUNT);
    return sorted;
  }

  public static boolean isIn(byte[] fields) {
    return ReservedField.ALIAS_CHANGE.isIn(fields, 0);
  }

  /**
   * Returns the change in the valid {@code fields} of a write, or {@link #NONE}.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static AliasChange parse(byte[] fields) {
    List<String> lines = ReservedField.ALIAS_CHANGE.readLines(fields, 0);
    if (lines == null) {
      return NONE;
    }
    List<String> added = selectLines(lines, ADDED_PREFIX);
    List<String> removed = selectLines(lines, REMOVED_PREFIX);
    if (added.size() + removed.size() != lines.size()) {
      throw new IllegalArgumentException("a line of the alias change starts with neither + nor -");
    }
    return new AliasChange(added, removed);
  }

  private static List<String> selectLines(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()))
        .toList();
  }

  /** Throws {@link IllegalArgumentException} if {@code operation} cannot have a change. */
  public static void checkOperation(Operation operation) {
    if (operation != Operation.UPDATE && operation != Operation.REPLACE) {
      throw new IllegalArgumentException(
          "operation " + operation + " cannot change aliases; expected UPDATE or REPLACE");
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code write} cannot have the change that it has.
   */
  public static void checkWrite(WriteRequest write) {
    checkOperation(write.operation());
    parse(write.fields());
    if (write.isRestore()
        || write.hasRevisionCondition()
        || write.condition() == WriteRequest.IF_TYPE_KEPT) {
      throw new IllegalArgumentException(
          "a write with the condition " + write.condition() + " cannot change aliases");
    }
  }

  /** Returns {@code fields} with this change, in addition to any that they have. */
  public byte[] addTo(byte[] fields) {
    AliasChange earlier = parse(fields);
    AliasChange union =
        new AliasChange(concatenate(earlier.added, added), concatenate(earlier.removed, removed));
    List<String> lines =
        concatenate(
            union.added.stream().map(ADDED_PREFIX::concat).toList(),
            union.removed.stream().map(REMOVED_PREFIX::concat).toList());
    ReservedField field = ReservedField.ALIAS_CHANGE;
    return field.setLines(field.copyOtherFields(fields, 0), lines).build();
  }

  public List<String> listNamedAliases() {
    return concatenate(added, removed);
  }

  /** Returns the sorted aliases of a record that had {@code aliases}. They may exceed the limit. */
  public List<String> applyTo(List<String> aliases) {
    return concatenate(aliases, added).stream()
        .filter(alias -> !removed.contains(alias))
        .distinct()
        .sorted()
        .toList();
  }

  private static List<String> concatenate(Collection<String> first, Collection<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Omits the aliases, so that they cannot reach a log. */
  @Override
  public String toString() {
    return added.size() + " aliases added and " + removed.size() + " removed";
  }
}
