package io.lineal.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.LogLimits;
import io.lineal.core.MemoryLimits;
import io.lineal.core.ReplicaSettings;
import io.lineal.core.catchup.CopySource;
import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.RecentWrite;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.message.Message.CopyRequest;
import io.lineal.core.message.Message.RepairReply;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.core.partition.Metrics;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.FilePosition;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.spi.Transport;
import io.lineal.core.tick.ShardTicker;
import io.lineal.core.tick.TickSchedule;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition's state machine on a real store, as the only replica that it can reach. */
final class StoredPartitionTest {
  private static final Key KEY = Key.of("user");
  private static final long CACHE_BYTES = 200 << 10;

  private final PagePool pool = new PagePool();
  private final Random random = new Random(1);
  private final SimulatedDirectory directory = new SimulatedDirectory();
  private final List<Change> log = new ArrayList<>();
  private final List<byte[]> sentMessages = new ArrayList<>();
  private final SimulatedMachine machine =
      new SimulatedMachine(directory, pool, CACHE_BYTES, random);
  private final Partition partition = openPartition();
  private boolean expectsMessage;

  StoredPartitionTest() throws IOException {}

  @AfterEach
  void closePool() {
    pool.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 40_000})
  void updateDuringATransientReadErrorKeepsTheRecord(int valueLength) {
    String theme = "d".repeat(valueLength);
    applyChange(createMutation(KEY, 1, encodeFields("photo", "light")), 0);
    evictRecord();
    directory.setUnreadableSector("0.segment", 0);
    assertThat(RecordFormat.isDamaged(requireNonNull(machine.blocking.get(KEY)), 0)).isTrue();

    partition.applier().submitEntry(createEntry(createUpdate(2, theme), 0), () -> {});
    machine.runFor(Duration.ofSeconds(20));
    machine.blocking.flush();
    directory.setUnreadableSector("0.segment", Integer.MAX_VALUE);
    machine.runFor(Duration.ofSeconds(10));

    assertRecord(2, theme);
  }

  @Test
  void smallUpdateOfAnUnreadableRecordDelaysNoOtherKey() {
    applyChange(createMutation(KEY, 1, encodeFields("photo", "light")), 0);
    evictRecord();
    directory.setUnreadableSector("0.segment", 0);
    assertThat(RecordFormat.isDamaged(requireNonNull(machine.blocking.get(KEY)), 0)).isTrue();
    long startNanos = machine.getNanos();

    applyChange(createUpdate(2, "dark"), 0);

    assertThat(machine.getNanos()).isEqualTo(startNanos);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 6, 70})
  void appliesTheWriteOfALeaderWhoseVersionWasAltered(long version) {
    applyChange(createMutation(KEY, 1, encodeFields("photo", "light")), 0);
    for (int earlierVersion = 2; earlierVersion <= 6; earlierVersion++) {
      applyChange(createUpdate(earlierVersion, "theme " + earlierVersion), 0);
    }

    applyChange(createUpdate(version, "dark"), 0);

    assertRecord(version, "dark");
  }

  @Test
  void replaysOverARecordWhoseVersionWasLowered() {
    applyChange(createMutation(KEY, 10, encodeFields("photo", "light")), 0);
    applyChange(createUpdate(11, "blue"), 0);
    applyChange(createUpdate(4, "dark"), 0);
    Partition replaying = openPartition();
    // The first entry precedes the checkpoint, so the replay must not change the record with it.
    Change insert = createInsert(Key.of("other"), 1);

    for (Change change : List.of(insert, log.get(1), log.get(2))) {
      replaying.applier().submitEntry(createEntry(change, 0), () -> {});
    }

    assertThat(replaying.state().getPosition()).isEqualTo(3);
    assertRecord(4, "dark");
  }

  @Test
  void goesOnAfterAMutationThatContradictsItsRecord() {
    applyChange(createMutation(KEY, 1, encodeFields("photo", "light")), 0);
    applyChange(createMutation(Key.of("other"), 1, encodeFields("", "")), 0);

    applyChange(createUpdate(3, "dark"), 0);

    assertThat(partition.findRecord(KEY)).isEqualTo(RecordStore.NOT_CACHED);
    assertThat(partition.repairer().describeProblem()).contains("1 records are damaged");
    byte[] intact =
        new ByteSink(0).put(createHeader(3, 3)).put(encodeFields("photo", "dark")).finish();
    partition.repairer().handleReply(new RepairReply(KEY, intact));
    machine.runFor(Duration.ofSeconds(1));
    assertRecord(3, "dark");
  }

  @Test
  void masterKeepsARecordThatAnotherSiteContradicts() {
    applyChange(createMutation(KEY, 1, encodeFields("photo", "light")), 0);
    applyChange(createMutation(Key.of("other"), 1, encodeFields("", "")), 0);
    byte[] header = RecordFormat.createHeader(7, /* masterSite= */ 1);
    RecordFormat.setLastMutation(header, /* origin= */ 1, /* sequence= */ 1);

    applyChange(
        Change.createImage(KEY, header, new Change.Metadata(0, 2, 9, 0, 0, false), List.of()), 0);

    assertThat(partition.state().getProgress().cursor().get(1)).isEqualTo(1);
    assertRecord(1, "light");
  }

  @Test
  void replayForgetsTheWriteIdsThatHaveExpiredInTheLog() {
    for (int index = 0; index < 600; index++) {
      applyChange(
          createMutation(TestRecords.createKey(index), 1, encodeFields("", "")), 100L * index);
    }

    for (int index = 0; index < 600; index++) {
      int ageMillis = 100 * (599 - index);
      if (ageMillis <= 11_000 || ageMillis > 14_000) {
        assertThat(isRemembered(index)).as("age %d ms", ageMillis).isEqualTo(ageMillis <= 11_000);
      }
    }
  }

  @Test
  void replayKeepsTheWriteIdsBeforeAStepOfTheClock() {
    for (int index = 0; index < 100; index++) {
      long stepMillis = index < 50 ? 0 : Duration.ofHours(1).toMillis();
      applyChange(
          createMutation(TestRecords.createKey(index), 1, encodeFields("", "")),
          100L * index + stepMillis);
    }

    assertThat(isRemembered(0)).isTrue();
  }

  @Test
  void pageInFileOrderWithHotKeysFitsInOneMessage() {
    for (int index = 0; index < 4; index++) {
      Key key = TestRecords.createKey(index);
      applyChange(createMutation(key, 1, encodeFields("", "")), 0);
      for (int writeId = 10; writeId < Change.MAX_RECENT_WRITE_COUNT; writeId++) {
        partition.state().getRecentWrites().add(key, new RecentWrite(writeId, 1, 0, 0, 10_000));
      }
    }
    machine.blocking.flush();
    SequenceVector empty = new SequenceVector();
    CopyRequest request =
        new CopyRequest(
            0,
            0,
            empty,
            empty,
            /* minPosition= */ 1,
            0,
            FilePosition.START,
            ScanPosition.atSlot(0),
            Slots.COUNT,
            /* pageBytes= */ 512 << 10,
            false);

    expectsMessage = true;
    new CopySource(partition).handleRequest(/* node= */ 1, request, _ -> {});

    machine.runUntil(() -> !sentMessages.isEmpty());
    assertThat(sentMessages.getFirst().length).isBetween(1 << 20, Transport.MAX_MESSAGE_BYTES);
  }

  private boolean isRemembered(int index) {
    return partition.state().getRecentWrites().find(TestRecords.createKey(index), index + 1)
        != null;
  }

  private void evictRecord() {
    machine.blocking.flush();
    for (int index = 0; index < 2000; index++) {
      Key key = TestRecords.createKey(index);
      machine.blocking.put(key, TestRecords.createRecord(key, 1, 2000));
    }
    machine.blocking.flush();
  }

  private void assertRecord(long version, String theme) {
    byte[] record = requireNonNull(machine.blocking.get(KEY));
    assertThat(RecordFormat.getVersion(record, 0)).isEqualTo(version);
    assertThat(new String(record, ISO_8859_1))
        .endsWith(new String(encodeFields("photo", theme), ISO_8859_1));
  }

  private static byte[] encodeFields(String photo, String theme) {
    return new FieldsBuilder()
        .set(new byte[] {'p'}, photo.getBytes(ISO_8859_1))
        .set(new byte[] {'t'}, theme.getBytes(ISO_8859_1))
        .build();
  }

  /** Returns an insert with the next sequence, which is also its write ID. */
  private Change createMutation(Key key, long version, byte[] fields) {
    log.add(createImage(key, version, log.size() + 1, fields));
    return log.getLast();
  }

  private static Change createInsert(Key key, long sequence) {
    return createImage(key, 1, sequence, encodeFields("", ""));
  }

  private static Change createImage(Key key, long version, long sequence, byte[] fields) {
    byte[] record = new ByteSink(0).put(createHeader(version, sequence)).put(fields).finish();
    return Change.createImage(
        key, record, new Change.Metadata(0, 0, sequence, 0, 0, false), List.of());
  }

  /** Returns a delta of {@link #KEY} that names the previous sequence as its predecessor. */
  private Change createUpdate(long version, String theme) {
    long sequence = log.size() + 1L;
    log.add(
        Change.createDelta(
            KEY,
            createHeader(version, sequence),
            new FieldsBuilder().set(new byte[] {'t'}, theme.getBytes(ISO_8859_1)).build(),
            new Change.Metadata(0, sequence - 1, sequence, 0, 0, false)));
    return log.getLast();
  }

  private static byte[] createHeader(long version, long sequence) {
    byte[] header = new byte[RecordFormat.HEADER_BYTES];
    RecordFormat.setState(header, version, 0, true);
    RecordFormat.setLastMutation(header, 0, sequence);
    return header;
  }

  private LogEntry createEntry(Change change, long createdMillis) {
    SequenceVector required = new SequenceVector();
    required.set(0, change.getSequence());
    return LogEntry.create(
        1,
        0,
        createdMillis,
        0,
        0,
        required,
        partition.state().getMembership(),
        List.of(ChangeRun.of(change.bytes())));
  }

  private void applyChange(Change change, long createdMillis) {
    AtomicBoolean applied = new AtomicBoolean();
    partition.applier().submitEntry(createEntry(change, createdMillis), () -> applied.set(true));
    machine.runUntil(applied::get);
  }

  private Partition openPartition() {
    Duration unused = Duration.ofSeconds(1);
    ReplicaSettings settings =
        new ReplicaSettings(
            0,
            SiteSet.ofFirst(1),
            0,
            0,
            1,
            1,
            unused,
            unused,
            0,
            new MemoryLimits(0),
            /* copyBytesPerSecond= */ 1 << 30,
            () -> LogLimits.createFixed(1 << 30, 2L << 30),
            unused,
            unused,
            0,
            0,
            FormatLevel.CURRENT);
    return Partition.open(
        new ReplicaRuntime(
            settings,
            machine,
            new TickSchedule(ShardTicker.createSingle(machine), machine, 0),
            new NoPeers(),
            new Metrics(),
            new ExpiryClock(machine),
            _ -> {}),
        machine.store);
  }

  private final class NoPeers implements Transport {
    @Override
    public void send(int node, Lane lane, byte[] message) {
      assertThat(expectsMessage).as("a message to node %d", node).isTrue();
      sentMessages.add(message);
    }

    @Override
    public boolean hasCapacity(int node, Lane lane) {
      return true;
    }

    @Override
    public List<Integer> getReplicaNodes(int site) {
      return site == 0 ? List.of(0) : List.of();
    }

    @Override
    public long getLeaderSilenceNanos() {
      return 0;
    }
  }
}
