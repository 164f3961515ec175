package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.frontend.redis.ScanCursors.State;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * {@code SCAN}. It covers this endpoint's slots, because cluster clients scan each master in turn.
 */
final class RedisScanCommand {
  private static final int DEFAULT_COUNT = 10;

  /** Matching must delay neither records nor the common pool, which runs the TLS handshakes. */
  private static final Executor MATCHER =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("redis-scan").factory());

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
    table.addRead("SCAN", -2, CommandTable.Keys.NONE, this::enqueueScan);
  }

  /** A connection's scans run one at a time, so that all connections share the matcher fairly. */
  private CompletableFuture<Reply> enqueueScan(Invocation call) {
    CompletableFuture<Reply> reply =
        call.connection().getLastScan().thenComposeAsync(_ -> scan(call), MATCHER);
    call.connection().setLastScan(reply);
    return reply;
  }

  private CompletableFuture<Reply> scan(Invocation call) {
    long cursor = Invocation.parseInteger(call.getBytes(1), "invalid cursor");
    if (cursor < 0) {
      throw new IllegalArgumentException("invalid cursor");
    }
    int count = DEFAULT_COUNT;
    byte[] pattern = {'*'};
    Predicate<VersionedRecord> typeFilter = ReadCommands::hasFields;
    for (int index = 2; index < call.getWordCount(); index += 2) {
      switch (call.getKeyword(index)) {
        case "COUNT" -> count = parseCount(call.getInteger(index + 1));
        case "MATCH" -> pattern = call.getBytes(index + 1);
        case "TYPE" -> typeFilter = createTypeFilter(call.getKeyword(index + 1));
        default -> throw Invocation.createSyntaxError("unknown option " + call.getKeyword(index));
      }
    }
    Limits.checkRange(
        "the length of the pattern", pattern.length, 0, GlobPattern.MAX_PATTERN_BYTES);
    GlobPattern keyPattern = new GlobPattern(pattern);
    Predicate<VersionedRecord> filter =
        typeFilter.and(record -> keyPattern.matches(record.getKey().getBytes()));
    State state = resumeScan(cursor);
    if (state == null) {
      int slot = (int) (cursor % Slots.COUNT);
      SlotPage keys = new SlotPage(call.caller().results(), slot, ScanCursors.getBucket(cursor));
      return completeSlot(call, ScanPosition.atSlot(slot), count, filter, keys);
    }
    ScanPosition position = skipForeignSlots(state.position(), state.ownerIds());
    return position == null
        ? completedFuture(formatReply(0, List.of()))
        : records
            .scan(call.caller(), position, count)
            .thenApplyAsync(page -> formatPage(page, filter, state.ownerIds(), cursor), MATCHER);
  }

  /**
   * Adds the rest of the slot of {@code keys}. An unknown cursor resumes at the start of its slot,
   * so a reply that ended at a key within the slot might never advance.
   */
  private CompletableFuture<Reply> completeSlot(
      Invocation call,
      ScanPosition position,
      int count,
      Predicate<VersionedRecord> filter,
      SlotPage keys) {
    Function<RecordPage, CompletableFuture<Reply>> addPage =
        page -> {
          for (VersionedRecord record : page.records()) {
            call.caller().results().releaseBytes(record.getEncoding().length);
            if (filter.test(record)) {
              keys.addKey(record.getKey());
            }
          }
          ScanPosition next = page.next();
          if (next != null && next.slot() <= keys.getSlot()) {
            int nextCount =
                Math.clamp(2L * page.records().size(), DEFAULT_COUNT, Limits.MAX_MULTI_READ_KEYS);
            return completeSlot(call, next, nextCount, filter, keys);
          }
          return completedFuture(formatReply(createCursor(keys, next), keys.getKeys()));
        };
    return records.scan(call.caller(), position, count).thenComposeAsync(addPage, MATCHER);
  }

  private long createCursor(SlotPage keys, @Nullable ScanPosition next) {
    if (keys.getEndBucket() < SlotPage.BUCKET_COUNT) {
      return ScanCursors.createBucketCursor(keys.getSlot(), keys.getEndBucket());
    }
    return next == null ? 0 : cursors.createCursor(new State(next, null), /* usedCursor= */ 0);
  }

  /**
   * Returns null for an unknown cursor. After a leader change, a partition may have moved to a node
   * that the client has already scanned, so the scan starts again and covers every slot.
   */
  private @Nullable State resumeScan(long cursor) {
    List<Integer> ownerIds = coverage.getOwnerIds(slots);
    if (cursor == 0) {
      return new State(ScanPosition.atSlot(0), ownerIds);
    }
    State state = cursors.findState(cursor);
    return state == null || state.ownerIds() == null || state.ownerIds().equals(ownerIds)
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
      RecordPage page,
      Predicate<VersionedRecord> filter,
      @Nullable List<Integer> ownerIds,
      long usedCursor) {
    List<Key> keys =
        page.records().stream()
            .filter(filter)
            .map(VersionedRecord::getKey)
            .filter(key -> findCoveredSlot(key.getSlot(), ownerIds) == key.getSlot())
            .toList();
    ScanPosition next = page.next() == null ? null : skipForeignSlots(page.next(), ownerIds);
    return formatReply(
        next == null ? 0 : cursors.createCursor(new State(next, ownerIds), usedCursor), keys);
  }

  private static Reply formatReply(long cursor, List<Key> keys) {
    return Reply.array(
        Reply.bulk(Long.toString(cursor)),
        Reply.array(keys.stream().map(key -> Reply.bulk(key.getBytes())).toList()));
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
