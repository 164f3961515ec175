package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code SCAN}. It covers this node's slots, because cluster clients scan each node in turn. */
final class ScanCommand {
  private static final int DEFAULT_COUNT = 10;

  private final RecordService records;
  private final SlotMap slots;
  private final ScanCursors cursors = new ScanCursors();

  ScanCommand(RecordService records, SlotMap slots) {
    this.records = records;
    this.slots = slots;
  }

  void addTo(CommandTable table) {
    table.addRead("SCAN", -2, CommandTable.Keys.NONE, this::scan);
  }

  private CompletableFuture<Reply> scan(Call call) {
    long cursor = Call.parseInteger(call.getBytes(1), "invalid cursor");
    int count = DEFAULT_COUNT;
    GlobPattern pattern = new GlobPattern(new byte[] {'*'});
    boolean hashes = true;
    for (int index = 2; index < call.getWordCount(); index += 2) {
      switch (call.getKeyword(index)) {
        case "COUNT" -> count = parseCount(call.getInteger(index + 1));
        case "MATCH" -> pattern = new GlobPattern(call.getBytes(index + 1));
        case "TYPE" -> hashes = call.getKeyword(index + 1).equals("HASH");
        default -> throw Call.createSyntaxError("unknown option " + call.getKeyword(index));
      }
    }
    ScanPosition position = hashes ? skipForeignSlots(cursors.getPosition(cursor)) : null;
    if (position == null) {
      return completedFuture(formatReply(null, List.of()));
    }
    GlobPattern filter = pattern;
    // Matching is quadratic in the worst case, so it stays off the threads that serve records.
    return records
        .scan(call.caller(), position, count)
        .thenApplyAsync(page -> formatPage(page, filter));
  }

  private static int parseCount(long count) {
    if (count < 1) {
      throw Call.createSyntaxError("COUNT is " + count + "; expected 1 or more");
    }
    return (int) Math.min(count, Limits.MAX_MULTI_READ_KEYS);
  }

  private Reply formatPage(RecordPage page, GlobPattern pattern) {
    List<Reply> keys =
        page.records().stream()
            .filter(ReadCommands::hasFields)
            .map(VersionedRecord::getKey)
            .filter(key -> slots.isOwned(key.getSlot()) && pattern.matches(key.getBytes()))
            .map(key -> Reply.bulk(key.getBytes()))
            .toList();
    ScanPosition next = page.next();
    return formatReply(next == null ? null : skipForeignSlots(next), keys);
  }

  private Reply formatReply(@Nullable ScanPosition next, List<Reply> keys) {
    long cursor = next == null ? 0 : cursors.createCursor(next);
    return Reply.array(Reply.bulk(Long.toString(cursor)), Reply.array(keys));
  }

  private @Nullable ScanPosition skipForeignSlots(ScanPosition position) {
    int slot = slots.findOwnedSlot(position.slot());
    if (slot == Slots.COUNT) {
      return null;
    }
    return slot == position.slot() ? position : ScanPosition.atSlot(slot);
  }
}
