package io.lineal.store;

import static io.lineal.store.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * C4: kills a process that replays a deterministic log and checkpoints without pause. The recovered
 * store must hold every change up to the position in its metadata.
 */
final class CrashTest {
  private static final int KEY_COUNT = 3000;
  private static final int KILL_COUNT = 5;
  private static final int MAX_KILL_DELAY_MILLIS = 60;

  /** The small cache writes records back as it evicts them, and the large one only in a flush. */
  @ParameterizedTest
  @ValueSource(longs = {2 << 20, 64 << 20})
  @Timeout(300)
  void metadataIsNeverAheadOfRecords(long cacheBytes, @TempDir Path directory) throws Exception {
    Random random = new Random(cacheBytes);
    for (int kill = 0; kill < KILL_COUNT; kill++) {
      long reportedPosition = runAndKillWriter(directory, cacheBytes, random);
      try (StoreFixture fixture = new StoreFixture(directory, cacheBytes)) {
        BlockingStore store = fixture.open();
        assertThat(readPosition(store)).isGreaterThanOrEqualTo(reportedPosition);
        verifyRecords(store);
      }
    }
  }

  /** The child process: applies the log, and prints each position that has become durable. */
  static void main(String[] args) throws IOException {
    StoreFixture fixture = new StoreFixture(Path.of(args[0]), Long.parseLong(args[1]));
    BlockingStore store = fixture.open();
    Random random = new Random(1);
    long position = readPosition(store);
    while (!System.out.checkError()) {
      int changeCount = random.nextInt(random.nextInt(3) == 0 ? KEY_COUNT / 10 : KEY_COUNT);
      for (int change = 0; change < changeCount; change++) {
        position++;
        store.put(getKey(position), getRecord(position));
      }
      store.flush();
      byte[] metadata = new byte[Long.BYTES];
      Bytes.putLong(metadata, 0, position);
      store.saveMetadata(metadata);
      System.out.println(position);
    }
  }

  private static long runAndKillWriter(Path directory, long cacheBytes, Random random)
      throws IOException, InterruptedException {
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                CrashTest.class.getName(),
                directory.toString(),
                Long.toString(cacheBytes))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    BufferedReader positions = writer.inputReader();
    try {
      long position = 0;
      for (int checkpoint = 0; checkpoint < 4; checkpoint++) {
        position = Long.parseLong(positions.readLine());
      }
      Thread.sleep(random.nextInt(MAX_KILL_DELAY_MILLIS));
      return position;
    } finally {
      writer.destroyForcibly().waitFor();
    }
  }

  private static void verifyRecords(BlockingStore store) {
    Map<Key, Long> versions = new HashMap<>();
    for (ScanPage.Entry entry : store.scanAll(1 << 20, (_, _) -> true)) {
      long version = RecordFormat.getVersion(entry.record(), 0);
      assertThat(entry.key()).isEqualTo(getKey(version));
      assertThat(entry.record()).isEqualTo(getRecord(version));
      versions.put(entry.key(), version);
    }
    for (long position = readPosition(store); position > 0; position--) {
      assertThat(versions.get(getKey(position))).isGreaterThanOrEqualTo(position);
    }
  }

  private static long readPosition(BlockingStore store) {
    byte[] metadata = store.store().getInitialMetadata();
    return metadata == null ? 0 : Bytes.getLong(metadata, 0);
  }

  /** Most keys share a slot. */
  private static Key getKey(long position) {
    int index = (int) (position % KEY_COUNT);
    return index % 4 == 0 ? TestRecords.createKey(index) : TestRecords.createTaggedKey(index);
  }

  private static byte[] getRecord(long position) {
    return createRecord(getKey(position), position, 1000 + (int) (position % 1999));
  }
}
