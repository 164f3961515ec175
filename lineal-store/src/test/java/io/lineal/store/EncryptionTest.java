package io.lineal.store;

import static io.lineal.store.TestRecords.createRecord;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MasterKeys;
import io.lineal.encryption.MissingKeyException;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.log.PlaintextFiles;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the files of an encrypted store reveal, and how they follow the active master key. */
final class EncryptionTest {
  private static final int RECORD_COUNT = 600;
  private static final String KEY_MARKER = "KEYxq7Zw";
  private static final String NAME_MARKER = "NAMEb4Rt";
  private static final String VALUE_MARKER = "VALUEh9Lm";
  private static final String DELTA_MARKER = "DELTAc2Ny";
  private static final String METADATA_MARKER = "METAf6Ps";
  private static final List<String> MARKERS =
      List.of(KEY_MARKER, NAME_MARKER, VALUE_MARKER, DELTA_MARKER, METADATA_MARKER);

  private final PagePool pool = new PagePool();
  private final Random random = new Random(1);
  private final TestKeys keys = new TestKeys();
  private final SimulatedDirectory directory = new SimulatedDirectory();
  private final Map<Key, byte[]> records = new HashMap<>();
  private SimulatedMachine machine;

  EncryptionTest() throws IOException {
    directory.setKeyring(keys.getKeyring());
    machine = new SimulatedMachine(directory, pool, 4 << 20, random);
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void plaintextStoreHasEveryMarker() {
    writeMarkers();

    assertThat(findMarkers()).isEqualTo(MARKERS);
    assertThat(getKeyNames()).containsExactly("none");
  }

  @Test
  void noWriteOfAnEncryptedStoreHasAMarker() throws IOException {
    keys.activateNewKey();
    directory.setChangeListener(() -> assertThat(findMarkers()).isEmpty());

    writeMarkers();
    machine.stepWallClock(Duration.ofDays(2));
    machine.runFor(Duration.ofMinutes(1));

    restartAndVerifyRecords();
  }

  /** The long metadata would stay in the end of the manifests, and the records in spare files. */
  @Test
  void turningEncryptionOnErasesEveryMarkerBeforeTheStatusSaysSo() throws IOException {
    writeMarkers();
    machine.blocking.saveMetadata(new byte[] {1});
    Key unflushedKey = Key.of(KEY_MARKER + "-unflushed");
    putRecord(unflushedKey);

    MasterKey key = keys.activateNewKey();
    machine.runUntil(() -> getKeyNames().equals(List.of(key.toString())));

    assertThat(findMarkers()).isEmpty();
    machine.blocking.flush();
    restartAndVerifyRecords();
  }

  @Test
  void rotatedStoreNeedsOnlyTheNewKey() throws IOException {
    MasterKey oldKey = keys.activateNewKey();
    writeMarkers();

    MasterKey newKey = keys.activateNewKey();
    machine.runFor(Duration.ofSeconds(2));
    assertThat(getKeyNames()).contains(oldKey.toString(), newKey.toString());
    machine.runUntil(() -> getKeyNames().equals(List.of(newKey.toString())));

    directory.setKeyring(Keyring.of(new MasterKeys(List.of(newKey), newKey)));
    restartAndVerifyRecords();
  }

  @Test
  void storeNeedsNoKeyAfterEncryptionWasTurnedOff() throws IOException {
    keys.activateNewKey();
    writeMarkers();

    keys.disableEncryption();
    machine.runUntil(() -> getKeyNames().equals(List.of("none")));

    directory.setKeyring(Keyring.createEmpty());
    restartAndVerifyRecords();
  }

  @Test
  void missingKeyIsNoCorruptionAndChangesNoFile() throws IOException {
    MasterKey oldKey = keys.activateNewKey();
    writeMarkers();
    MasterKey newKey = keys.activateNewKey();
    machine.runFor(Duration.ofSeconds(2));
    machine.close();
    directory.setChangeListener(
        () -> {
          throw new AssertionError("a file was changed");
        });

    for (MasterKeys available :
        List.of(
            MasterKeys.EMPTY,
            MasterKeys.generate(),
            new MasterKeys(List.of(oldKey), oldKey),
            new MasterKeys(List.of(newKey), newKey))) {
      directory.setKeyring(Keyring.of(available));
      assertThatThrownBy(() -> new SimulatedMachine(directory, pool, 0, random))
          .isInstanceOf(MissingKeyException.class)
          .hasMessageContaining((available.keys().contains(newKey) ? oldKey : newKey).toString());
    }

    directory.setChangeListener(() -> {});
    directory.setKeyring(keys.getKeyring());
    machine = new SimulatedMachine(directory, pool, 0, random);
    restartAndVerifyRecords();
  }

  @Test
  void forgedEntryWithAValidChecksumIsDamaged() throws IOException {
    keys.activateNewKey();
    Key key = Key.of("forged");
    putRecord(key);
    machine.blocking.flush();
    machine.close();

    PlaintextFiles.forgeFirstEntry(directory, keys.getKeyring(), directory.getBytes("0.segment"));
    machine = new SimulatedMachine(directory, pool, 0, random);

    assertThat(machine.blocking.get(key)).isEqualTo(RecordFormat.createDamaged(1, 1, 1));
  }

  /** Both write the same entry with the same ordinal and offset, and so the same nonce. */
  @Test
  void twoRestoresOfOneDiskImageShareNoKeystream() throws IOException {
    keys.activateNewKey();
    Key key = Key.of("repeated");
    putRecord(key);
    machine.blocking.flush();
    byte[][] segments = new byte[2][];

    for (int index = 0; index < segments.length; index++) {
      SimulatedDirectory image = directory.createCrashImage(random);
      try (SimulatedMachine restored = new SimulatedMachine(image, pool, 0, random)) {
        restored.blocking.put(key, createRecord(key, 2, 1000));
        restored.blocking.flush();
      }
      segments[index] = Arrays.copyOfRange(image.getBytes("1.segment"), 8, 264);
    }

    assertThat(IntStream.range(0, 256).filter(index -> segments[0][index] == segments[1][index]))
        .hasSizeLessThan(32);
  }

  /** Writes records, deltas, removals and metadata. */
  private void writeMarkers() {
    List<Key> markedKeys =
        IntStream.range(0, RECORD_COUNT).mapToObj(index -> Key.of(KEY_MARKER + index)).toList();
    markedKeys.forEach(this::putRecord);
    machine.blocking.flush();
    for (Key key : markedKeys.subList(0, RECORD_COUNT / 2)) {
      byte[] delta = createRecord(2, new FieldsBuilder().set(encode("z"), encode(DELTA_MARKER)));
      machine.blocking.applyDelta(key, delta);
      records.put(key, machine.blocking.get(key));
    }
    machine.store.remove(markedKeys.getLast());
    records.remove(markedKeys.getLast());
    machine.blocking.flush();
    machine.blocking.saveMetadata(encode(METADATA_MARKER.repeat(1000)));
  }

  private void putRecord(Key key) {
    byte[] padding = new byte[1000];
    random.nextBytes(padding);
    FieldsBuilder fields = new FieldsBuilder().set(encode("a"), padding);
    byte[] record = createRecord(1, fields.set(encode(NAME_MARKER), encode(VALUE_MARKER)));
    machine.blocking.put(key, record);
    records.put(key, record);
  }

  private void restartAndVerifyRecords() throws IOException {
    machine.close();
    machine = new SimulatedMachine(directory, pool, 0, random);
    assertThat(machine.store.getStatistics().recordCount()).isEqualTo(records.size());
    records.forEach((key, record) -> assertThat(machine.blocking.get(key)).isEqualTo(record));
  }

  private List<String> getKeyNames() {
    return List.copyOf(machine.store.getStatistics().bytesByMasterKey().keySet());
  }

  private List<String> findMarkers() {
    List<String> texts =
        directory.listFiles().stream()
            .map(name -> new String(directory.getBytes(name), ISO_8859_1))
            .toList();
    return MARKERS.stream()
        .filter(marker -> texts.stream().anyMatch(text -> text.contains(marker)))
        .toList();
  }

  private static byte[] encode(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
