package io.lineal.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Pins the bytes of the stored formats, which every later release must read. */
class StoredFormatTest {
  private static final String VECTOR = "02" + "0700000000000000" + "0900000000000000";
  private static final String MEMBERSHIP =
      "0d00000000000000" // cluster ID
          + "02" // members: incarnation, log ID, revision, phase, drained
          + ("01000000" + "2a00000000000000" + "03000000" + "01" + "01")
          + ("00000000" + "2b00000000000000" + "02000000" + "02" + "00")
          + ("0500000000000000" + "01" + VECTOR) // insert record
          + "01000000" // lost ranges
          + ("00" + "0700000000000000" + "0000000000000100" + "e803000000000000")
          + "d007000000000000"; // lease
  private static final String MUTATION =
      "55000000"
          + "01"
          + "01"
          + "0100" // length, IMAGE, multi-site, key length
          + "0700000000000000"
          + "2a00000000000000"
          + "e803000000000000" // after, write ID, time
          + "0000"
          + "0200"
          + "01000000"
          + "6b" // after origin, affected count, recent count, key
          + "2900000000000000"
          + "0400000000000000"
          + "0100"
          + "f401" // one recent write
          + "0500000000000000"
          + "0900000000000000"
          + "0100000000000000"; // record header
  private static final String ENTRY_PREFIX =
      "0300000000000000" + "6400000000000000" + "e803000000000000";
  private static final String ENTRY = "02" + ENTRY_PREFIX + VECTOR + MEMBERSHIP + MUTATION;
  private static final String CHECKPOINT =
      "02" + "0b00000000000000" + "6400000000000000" + VECTOR + VECTOR + VECTOR + MEMBERSHIP;
  private static final String UNKNOWN_COPIES = "10" + "ffffffffffffff7f".repeat(16);

  @Test
  void writesLogEntryVersion5() {
    byte[] record = RecordFormat.createHeader(5, 0);
    RecordFormat.setLastMutation(record, 1, 9);
    ByteSink changes = new ByteSink(0);
    Change.createImage(
            Key.of("k"),
            record,
            new Change.Metadata(0, 7, 42, 2, 1000, true),
            List.of(new RecentWrite(41, 4, RecentWrite.UNKNOWN_SITE, 1, 500)))
        .write(changes);

    assertThat(
            LogEntry.create(
                    3,
                    100,
                    1000,
                    7,
                    6,
                    createVector(),
                    createMembership(),
                    List.of(ChangeRun.of(changes.finish())))
                .bytes())
        .asHexString()
        .isEqualToIgnoringCase(
            "05"
                + ENTRY_PREFIX
                + "0700000000000000"
                + "0600000000000000"
                + VECTOR
                + MEMBERSHIP
                + MUTATION);
  }

  @Test
  void readsLogEntryVersion2() {
    LogEntry entry = LogEntry.parse(HexFormat.of().parseHex(ENTRY));
    ChangeReader changes = entry.readChanges();
    Change mutation = changes.next();

    assertThat(changes.hasNext()).isFalse();
    assertThat(List.of(entry.epoch(), entry.loggedBytes())).containsExactly(3L, 100L);
    assertThat(entry.exportedSequence()).isEqualTo(LogEntry.UNKNOWN_EXPORT);
    assertThat(entry.required().toList()).containsExactly(7L, 9L);
    assertThat(mutation.getKind()).isEqualTo(Change.Kind.IMAGE);
    assertThat(mutation.getKey()).isEqualTo(Key.of("k"));
    assertThat(
            List.of(
                mutation.getVersion(),
                mutation.getSequence(),
                mutation.getAfterSequence(),
                mutation.getWriteId()))
        .containsExactly(5L, 9L, 7L, 42L);
    assertThat(mutation.getRecentWrite(0))
        .isEqualTo(new RecentWrite(41, 4, RecentWrite.UNKNOWN_SITE, 1, 500));
  }

  @Test
  void readsCheckpointVersion2AndWritesVersion5() {
    Progress progress = Progress.parseCheckpoint(HexFormat.of().parseHex(CHECKPOINT));

    assertThat(progress.position()).isEqualTo(11);
    assertThat(progress.cursor().toList()).containsExactly(7L, 9L);
    assertThat(progress.encodeCheckpoint())
        .asHexString()
        .isEqualToIgnoringCase("05" + CHECKPOINT.substring(2) + UNKNOWN_COPIES);
  }

  @Property(seed = "1", tries = 200)
  void changeKeepsEveryResult(@ForAll long ownResult, @ForAll long recentResult) {
    List<RecentWrite> writes =
        List.of(
            new RecentWrite(40, 3, 15, recentResult, 400),
            new RecentWrite(41, 4, RecentWrite.UNKNOWN_SITE, 1, 500));
    Change change =
        Change.createImage(
            Key.of("k"),
            RecordFormat.createHeader(5, 0),
            new Change.Metadata(0, 7, 42, ownResult, 1000, false),
            writes);

    assertThat(change.getResult()).isEqualTo(ownResult);
    assertThat(List.of(change.getRecentWrite(0), change.getRecentWrite(1))).isEqualTo(writes);
    assertThat(change.getVersion()).isEqualTo(5);
    assertThat(change.isMultiSite()).isFalse();
  }

  @Test
  void membershipKeepsItsLevelAndAMergeNeverLowersIt() {
    Membership previous = Membership.createInitial(0, SiteSet.ofFirst(Limits.MAX_SITE_COUNT));
    Membership current = previous.raiseFormatLevel(FormatLevel.CURRENT);
    ByteSink output = new ByteSink(16);
    current.write(output);

    assertThat(Membership.read(ByteBuffer.wrap(output.finish()).order(ByteOrder.LITTLE_ENDIAN)))
        .usingRecursiveComparison()
        .isEqualTo(current);
    assertThat(previous.isBehind(current, 0)).isTrue();
    assertThat(current.isBehind(previous, 0)).isFalse();
    assertThat(previous.merge(current, 0).formatLevel()).isEqualTo(FormatLevel.CURRENT);
    assertThat(current.merge(previous, 0).formatLevel()).isEqualTo(FormatLevel.CURRENT);
  }

  @Test
  void refusesALaterVersion() {
    assertThatThrownBy(() -> LogEntry.parse(new byte[] {7}))
        .hasMessageContaining("format version 7");
  }

  private static Membership createMembership() {
    return new Membership(
        13,
        List.of(
            new Member(
                1,
                42,
                3,
                Member.Phase.SERVING,
                Member.Drain.STARTED,
                RestorePhase.NONE,
                TakeoverState.NONE),
            new Member(
                0,
                43,
                2,
                Member.Phase.EXPORTING,
                Member.Drain.NONE,
                RestorePhase.NONE,
                TakeoverState.NONE)),
        new InsertTable(List.of(InsertRecord.createDefault(5, 1, createVector()))),
        List.of(new LostRange(0, 7, 1L << 48, 1000, LostRange.Kind.REBUILD)),
        2000,
        PurgeState.NONE,
        FormatLevel.PREVIOUS,
        /* keyFloorMillis= */ 0);
  }

  private static SequenceVector createVector() {
    SequenceVector vector = new SequenceVector(2);
    vector.set(0, 7);
    vector.set(1, 9);
    return vector;
  }
}
