package io.lineal.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ChangePackerTest {
  private static final int MAX_BYTES = 1 << 20;

  /** {@link #createUpdates} of two changes, as release 0.3.0 stores it. */
  private static final String STORED_BLOCK =
      "a8000000280000002000000020000000fb41540603ec133e505c18a301010101070388130301012603ec1303ef1e010ff100757365723a3001000d000000010001060001140015311400500000000101";

  private static final String STORED_ENTRY_HEADER =
      "01f303050102020203020402050205000000000004050000000000000000000000400500000000000000";

  private final Random random = new Random();

  @Property(seed = "1", tries = 500)
  void concatenatedBlocksUnpackToTheirChanges(@ForAll long seed) {
    random.setSeed(seed);
    ByteSink changes = new ByteSink(0);
    ByteSink packed = new ByteSink(0);
    for (int block = random.nextInt(3); block >= 0; block--) {
      ChangeRun run = drawRun().pack();
      changes.put(run.changes());
      packed.put(run.packed());
    }

    assertThat(ChangeRun.unpack(packed.finish(), MAX_BYTES).changes()).isEqualTo(changes.finish());
  }

  /** An importer validates the changes of a block, and other replicas unpack it inside an entry. */
  @Property(seed = "1", tries = 3000)
  void damagedBlockIsRefusedOrUnpacksAlikeAnywhere(@ForAll long seed) {
    random.setSeed(seed);
    ChangeRun neighbor = drawRun().pack();
    byte[] damaged = drawRun().pack().packed();
    damaged[random.nextInt(Math.min(damaged.length, 100))] ^= (byte) (1 << random.nextInt(8));
    byte[] changes;
    try {
      changes = ChangeRun.unpack(damaged, MAX_BYTES).changes();
    } catch (RuntimeException _) {
      return;
    }

    assertThat(ChangeRun.unpack(surround(damaged, neighbor.packed()), MAX_BYTES).changes())
        .isEqualTo(surround(changes, neighbor.changes()));
  }

  @Test
  void blockThatWouldExceedTheLimitIsRefused() {
    ChangeRun run = createUpdates(10).pack();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ChangeRun.unpack(run.packed(), run.changes().length - 1))
        .withMessageContaining("unpacked length");
  }

  @Test
  void similarUpdatesTakeAFifthOfTheirSize() {
    ChangeRun run = createUpdates(100).pack();

    assertThat(run.packed().length).isLessThan(run.changes().length / 5);
  }

  @Test
  void storedEntryIsRead() {
    List<ChangeRun> runs = List.of(createUpdates(2).pack());
    Membership membership = Membership.createInitial(0, SiteSet.ofFirst(5));
    LogEntry entry = LogEntry.create(1, 2, 3, 4, 5, new SequenceVector(5), membership, runs);

    assertThat(LogEntry.unpack(HexFormat.of().parseHex(STORED_ENTRY_HEADER + STORED_BLOCK)))
        .isEqualTo(entry.bytes());
  }

  @Test
  void storedBlockIsRead() {
    assertThat(ChangeRun.unpack(HexFormat.of().parseHex(STORED_BLOCK), MAX_BYTES).changes())
        .isEqualTo(createUpdates(2).changes());
  }

  private static byte[] surround(byte[] middle, byte[] neighbor) {
    return new ByteSink(0).put(neighbor).put(middle).put(neighbor).finish();
  }

  private static ChangeRun createUpdates(int count) {
    ByteSink changes = new ByteSink(0);
    for (int index = 0; index < count; index++) {
      byte[] header = RecordFormat.createHeader(7 + index, /* masterSite= */ 1);
      RecordFormat.setLastMutation(header, /* origin= */ 1, 5000 + index);
      Change.Metadata metadata =
          new Change.Metadata(1, 100 + index, index * 7919L, 0, 1_800_000_000_000L, false);
      byte[] fields = new FieldsBuilder().set(new byte[] {1}, new byte[] {(byte) index}).build();
      Change.createDelta(Key.of("user:" + index), header, fields, metadata).write(changes);
    }
    return ChangeRun.of(changes.finish());
  }

  private ChangeRun drawRun() {
    ByteSink changes = new ByteSink(0);
    for (int index = random.nextInt(6); index >= 0; index--) {
      drawChange().write(changes);
    }
    return ChangeRun.of(changes.finish());
  }

  private Change drawChange() {
    Key key = Key.wrap(drawBytes(1 + random.nextInt(40)));
    byte[] record = drawBytes(RecordFormat.HEADER_BYTES + random.nextInt(2) * random.nextInt(500));
    Derivation derivation = random.nextInt(4) == 0 ? Derivation.ofReplacement() : null;
    Change.Metadata metadata =
        new Change.Metadata(
            random.nextInt(8),
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong(),
            random.nextBoolean(),
            derivation,
            random.nextBoolean() ? null : new IdempotencyStamp(1, drawLong(), 0));
    List<RecentWrite> recentWrites =
        Stream.generate(() -> new RecentWrite(drawLong(), 5, 1, drawLong(), 1000))
            .limit(random.nextInt(3))
            .toList();
    KeyedWrite keyedWrite = new KeyedWrite(drawLong(), 5, drawLong(), drawLong(), 1);
    CarriedWrites carried =
        new CarriedWrites(
            recentWrites,
            new KeyedWrites(random.nextInt(2), Collections.nCopies(random.nextInt(3), keyedWrite)));
    SequenceVector vector = new SequenceVector(random.nextInt(3));
    return switch (random.nextInt(5)) {
      case 0 -> Change.createImage(key, record, metadata, carried);
      case 1 -> Change.createCopy(key, record, carried);
      case 3 -> Change.createOutcome(key, keyedWrite);
      case 2 -> Change.createCopyEnd(vector, vector, vector);
      default ->
          Change.createDelta(key, RecordFormat.createHeader(drawLong(), 1), record, metadata);
    };
  }

  private long drawLong() {
    return random.nextLong() >>> random.nextInt(Long.SIZE);
  }

  private byte[] drawBytes(int length) {
    byte[] bytes = new byte[random.nextInt(length + 1)];
    random.nextBytes(bytes);
    return Arrays.copyOf(bytes, length);
  }
}
