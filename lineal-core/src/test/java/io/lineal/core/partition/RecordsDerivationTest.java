package io.lineal.core.partition;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.LogLimits;
import io.lineal.core.MemoryLimits;
import io.lineal.core.ReplicaSettings;
import io.lineal.core.format.Change;
import io.lineal.core.format.Derivation;
import io.lineal.core.format.InsertTable;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.spi.Scheduler;
import io.lineal.core.spi.Transport;
import io.lineal.core.tick.ShardTicker;
import io.lineal.core.tick.TickSchedule;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** C10: when a replica repeats a write on its own copy of the record. */
class RecordsDerivationTest {
  private static final Key KEY = Key.of("user");
  private static final byte[] COUNTER_NAME = "count".getBytes(UTF_8);
  private static final int ORIGIN = 1;
  private static final long HANDLE = 0;

  /** The base sequence of a site's second incarnation, which all its reissues have. */
  private static final long REISSUE_SEQUENCE = 1L << 48;

  private final Records records = createRecords();
  private byte[] storedRecord = {};
  private int putCount;

  /** The replica has the reissue at version 5. The master has written on the one below its own. */
  @ParameterizedTest
  @CsvSource({"6, stored", "10, logged"})
  void writeIsRepeatedOnAReissueOnlyAtThePrecedingVersion(long version, String expectedName) {
    assertThat(LostRange.mayBeReissue(REISSUE_SEQUENCE)).isTrue();
    storedRecord = createRecord(5, REISSUE_SEQUENCE, "stored", /* count= */ 1);
    long sequence = REISSUE_SEQUENCE + 10;
    Derivation derivation =
        Derivation.ofUpdate(Counters.encodeField(COUNTER_NAME, 2), /* keepsExpiry= */ true);

    records.apply(
        KEY,
        HANDLE,
        Change.createImage(
            KEY,
            createRecord(version, sequence, "logged", /* count= */ 2),
            createMetadata(REISSUE_SEQUENCE, /* result= */ 0, derivation),
            List.of()));

    assertThat(storedRecord).isEqualTo(createRecord(version, sequence, expectedName, 2));
  }

  @Test
  void incrementWithTheSameSumIsPatchedInPlace() {
    applyIncrement(/* storedCount= */ 1, /* loggedSum= */ 2);

    assertThat(storedRecord).isEqualTo(createRecord(6, 21, "stored", /* count= */ 2));
    assertThat(putCount).isZero();
  }

  @Test
  void incrementWithAnotherSumIsRepeatedOnTheStoredCounter() {
    applyIncrement(/* storedCount= */ 1, /* loggedSum= */ 8);

    assertThat(storedRecord).isEqualTo(createRecord(6, 21, "stored", /* count= */ 2));
  }

  /** Applies an increment by 1, from which the master has computed {@code loggedSum}. */
  private void applyIncrement(long storedCount, long loggedSum) {
    storedRecord = createRecord(5, 20, "stored", storedCount);
    Derivation derivation =
        Derivation.ofIncrement(Counters.encodeField(COUNTER_NAME, 1), /* keepsExpiry= */ true);
    records.apply(
        KEY,
        HANDLE,
        Change.createDelta(
            KEY,
            createRecord(6, 21, "stored", loggedSum),
            Counters.encodeField(COUNTER_NAME, loggedSum),
            createMetadata(/* afterSequence= */ 20, loggedSum, derivation)));
  }

  private static Change.Metadata createMetadata(
      long afterSequence, long result, Derivation derivation) {
    return new Change.Metadata(
        ORIGIN,
        afterSequence,
        /* writeId= */ 1,
        result,
        /* commitTimeMillis= */ 0,
        /* multiSite= */ false,
        derivation,
        /* stamp= */ null);
  }

  private static byte[] createRecord(long version, long sequence, String name, long count) {
    byte[] fields =
        new FieldsBuilder()
            .set(COUNTER_NAME, Long.toString(count).getBytes(UTF_8))
            .set("name".getBytes(UTF_8), name.getBytes(UTF_8))
            .build();
    byte[] record = RecordFormat.withOnlyFields(RecordFormat.createHeader(0, ORIGIN), fields);
    RecordFormat.setState(record, version, ORIGIN, /* present= */ true);
    RecordFormat.setLastMutation(record, ORIGIN, sequence);
    return record;
  }

  private Records createRecords() {
    RecordStore store = createStub(RecordStore.class, this::handleStoreCall);
    Scheduler scheduler =
        createStub(
            Scheduler.class,
            (_, method, _) -> method.getReturnType() == boolean.class ? (Object) false : 0L);
    ExpiryClock clock = new ExpiryClock(scheduler);
    ReplicaRuntime runtime =
        new ReplicaRuntime(
            createSettings(),
            scheduler,
            new TickSchedule(ShardTicker.createSingle(scheduler), scheduler, 0),
            createStub(Transport.class, (_, _, _) -> List.of()),
            new Metrics(),
            clock,
            _ -> {});
    return new Records(
        store,
        new RecordRepairer(runtime, store),
        clock,
        InsertTable.createInitial(ORIGIN, new SequenceVector()));
  }

  /** Implements a store of one cached record. */
  private Object handleStoreCall(Object store, Method method, Object[] arguments) {
    switch (method.getName()) {
      case "read" ->
          System.arraycopy(
              storedRecord,
              (int) arguments[1],
              arguments[2],
              (int) arguments[3],
              (int) arguments[4]);
      case "applyDelta" ->
          storedRecord =
              FieldMerger.applyDelta(storedRecord, (byte[]) arguments[2], (int) arguments[3]);
      case "put" -> {
        int offset = (int) arguments[2];
        storedRecord =
            Arrays.copyOfRange((byte[]) arguments[1], offset, offset + (int) arguments[3]);
        putCount++;
      }
      case "getLength" -> {
        return storedRecord.length;
      }
      case "setDamageListener" -> {}
      default -> throw new UnsupportedOperationException(method.getName());
    }
    return 0;
  }

  private static ReplicaSettings createSettings() {
    Duration duration = Duration.ofSeconds(1);
    long byteCount = 1L << 30;
    return new ReplicaSettings(
        /* site= */ 0,
        SiteSet.ofFirst(2),
        /* node= */ 0,
        /* partition= */ 0,
        /* partitionCount= */ 1,
        /* startId= */ 1,
        /* suspicionTimeout= */ duration,
        /* appendInterval= */ duration,
        /* historyBytes= */ byteCount,
        new MemoryLimits(byteCount),
        /* copyBytesPerSecond= */ byteCount,
        () -> LogLimits.createFixed(byteCount, byteCount),
        /* feedRetention= */ duration,
        /* tombstoneRetention= */ duration,
        /* versionBase= */ 0,
        /* queueId= */ 1,
        FormatLevel.CURRENT);
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
