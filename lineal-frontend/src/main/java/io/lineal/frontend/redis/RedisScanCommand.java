package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.frontend.redis.ScanCursors.State;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * {@code SCAN}. It covers this endpoint's slots, because cluster clients scan each master in turn.
 */
final class RedisScanCommand {
  private static final int DEFAULT_COUNT = 10;
  private static final int KEY_OBJECT_BYTES = 48;

  private final RecordService records;
  private final SlotMap slots;
  private final ScanCoverage coverage;
  private final ScanCursors cursors = new ScanCursors();

  RedisScanCommand(RecordService records, SlotMap slots, ScanCoverage coverage) {
    this.coverage = coverage;
    this.records = records;
    this.slots = slots;
  }

  void addTo(CommandTable table) {
    table.addRead("SCAN", -2, CommandTable.Keys.NONE, this::scan);
  }

  private CompletableFuture<Reply> scan(Invocation call) {
    long cursor = Invocation.parseInteger(call.getBytes(1), "invalid cursor");
    int count = DEFAULT_COUNT;
    GlobPattern pattern = new GlobPattern(new byte[] {'*'});
    Predicate<VersionedRecord> typeFilter = ReadCommands::hasFields;
    for (int index = 2; index < call.getWordCount(); index += 2) {
      switch (call.getKeyword(index)) {
        case "COUNT" -> count = parseCount(call.getInteger(index + 1));
        case "MATCH" -> pattern = new GlobPattern(call.getBytes(index + 1));
        case "TYPE" -> typeFilter = createTypeFilter(call.getKeyword(index + 1));
        default -> throw Invocation.createSyntaxError("unknown option " + call.getKeyword(index));
      }
    }
    State state = resumeScan(cursor);
    List<Integer> ownerIds = state.ownerIds();
    ScanPosition position = skipForeignSlots(state.position(), ownerIds);
    if (position == null) {
      return completedFuture(formatReply(0, List.of()));
    }
    GlobPattern keyPattern = pattern;
    Predicate<VersionedRecord> filter =
        typeFilter.and(record -> keyPattern.matches(record.getKey().getBytes()));
    // Matching is quadratic in the worst case, so it stays off the threads that serve records.
    CompletableFuture<RecordPage> firstPage = records.scan(call.caller(), position, count);
    return cursor == 0 || cursors.isKnown(cursor)
        ? firstPage.thenApplyAsync(page -> formatPage(page, filter, ownerIds))
        : firstPage.thenComposeAsync(
            page -> completeSlot(call, position.slot(), page, filter, new ArrayList<>()));
  }

  /**
   * Adds {@code page} and the further pages of {@code slot} to {@code keys}. An unknown cursor
   * resumes at the start of its slot, so a reply that ended within the slot might never advance.
   */
  private CompletableFuture<Reply> completeSlot(
      Invocation call,
      int slot,
      RecordPage page,
      Predicate<VersionedRecord> filter,
      List<Reply> keys) {
    ResultBudget budget = call.caller().results();
    for (VersionedRecord record : page.records()) {
      budget.releaseBytes(record.getEncoding().length);
      if (filter.test(record)) {
        budget.reserveBytes(KEY_OBJECT_BYTES + record.getKey().getBytes().length);
        keys.add(Reply.bulk(record.getKey().getBytes()));
      }
    }
    ScanPosition next = page.next();
    if (next == null || next.slot() > slot) {
      long cursor = next == null ? 0 : cursors.createCursor(new State(next, null));
      return completedFuture(formatReply(cursor, keys));
    }
    return records
        .scan(
            call.caller(),
            next,
            Math.clamp(2L * page.records().size(), DEFAULT_COUNT, Limits.MAX_MULTI_READ_KEYS))
        .thenComposeAsync(nextPage -> completeSlot(call, slot, nextPage, filter, keys));
  }

  /**
   * After a leader change, a partition may have moved to a node that the client has already
   * scanned, so the scan starts again and covers every slot.
   */
  private State resumeScan(long cursor) {
    List<Integer> ownerIds = coverage.getOwnerIds(slots);
    if (cursor == 0) {
      return new State(ScanPosition.atSlot(0), ownerIds);
    }
    State state = cursors.getState(cursor);
    return state.ownerIds() == null || state.ownerIds().equals(ownerIds)
        ? state
        : new State(ScanPosition.atSlot(0), null);
  }

  private static Predicate<VersionedRecord> createTypeFilter(String typeName) {
    return record ->
        ReadCommands.hasFields(record)
            && ReadCommands.getTypeName(record).equalsIgnoreCase(typeName);
  }

  private static int parseCount(long count) {
    if (count < 1) {
      throw Invocation.createSyntaxError("COUNT is " + count + "; expected 1 or more");
    }
    return (int) Math.min(count, Limits.MAX_MULTI_READ_KEYS);
  }

  private Reply formatPage(
      RecordPage page, Predicate<VersionedRecord> filter, @Nullable List<Integer> ownerIds) {
    List<Reply> keys =
        page.records().stream()
            .filter(filter)
            .map(VersionedRecord::getKey)
            .filter(key -> findCoveredSlot(key.getSlot(), ownerIds) == key.getSlot())
            .map(key -> Reply.bulk(key.getBytes()))
            .toList();
    ScanPosition next = page.next() == null ? null : skipForeignSlots(page.next(), ownerIds);
    return formatReply(next == null ? 0 : cursors.createCursor(new State(next, ownerIds)), keys);
  }

  private static Reply formatReply(long cursor, List<Reply> keys) {
    return Reply.array(Reply.bulk(Long.toString(cursor)), Reply.array(keys));
  }

  private int findCoveredSlot(int slot, @Nullable List<Integer> ownerIds) {
    return ownerIds == null ? slot : slots.findOwnedSlot(slot, ownerIds);
  }

  private @Nullable ScanPosition skipForeignSlots(
      ScanPosition position, @Nullable List<Integer> ownerIds) {
    int slot = findCoveredSlot(position.slot(), ownerIds);
    if (slot == Slots.COUNT) {
      return null;
    }
    return slot == position.slot() ? position : ScanPosition.atSlot(slot);
  }
}
