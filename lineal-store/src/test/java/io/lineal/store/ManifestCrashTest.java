package io.lineal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.store.disk.StoreFile;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss during a recovery that has found the two manifests different. */
final class ManifestCrashTest {
  private static final int IMAGES_PER_CHANGE = 100;
  private static final byte[] OLD_METADATA = createMetadata(1);
  private static final byte[] NEW_METADATA = createMetadata(2);

  private final PagePool pool = new PagePool();
  private final Random random = new Random(1);
  private final SimulatedDirectory directory = new SimulatedDirectory();
  private final SimulatedMachine machine = new SimulatedMachine(directory, pool, 0, random);
  private int imageCount;

  ManifestCrashTest() throws IOException {
    machine.blocking.saveMetadata(OLD_METADATA);
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  /** The changes are the write and the sync of one copy, and the write of the other. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void recoveryAfterKillKeepsOneCopyDurable(int changeCount) throws IOException {
    AtomicInteger remainingCount = new AtomicInteger(changeCount);
    directory.setChangeListener(
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            throw new IllegalStateException("the process is killed");
          }
        });
    machine.store.saveMetadata(NEW_METADATA, () -> {});
    machine.runUntil(() -> machine.getFailure() != null);

    verifyRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest.0", "manifest.1"})
  void recoveryOverwritesTheDamagedCopyFirst(String name) throws IOException {
    StoreFile file = directory.openFile(name);
    file.truncate(3);
    file.sync();
    directory.enableSectorCorruption(); // Recovery changes only one sector of the intact copy.

    verifyRecovery();
  }

  private void verifyRecovery() throws IOException {
    machine.close();
    directory.setChangeListener(this::verifyCrashImages);
    try (SimulatedMachine restarted = new SimulatedMachine(directory, pool, 0, random)) {
      restarted.runFor(Duration.ofSeconds(5));
      assertThat(restarted.getFailure()).isNull();
    }
    assertThat(imageCount).isPositive();
  }

  private void verifyCrashImages() {
    for (int count = 0; count < IMAGES_PER_CHANGE; count++) {
      imageCount++;
      try (SimulatedMachine opened =
          new SimulatedMachine(directory.createCrashImage(random), pool, 0, random)) {
        assertThat(opened.store.getInitialMetadata()).isIn(OLD_METADATA, NEW_METADATA);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns metadata that spans several sectors. */
  private static byte[] createMetadata(int value) {
    byte[] metadata = new byte[2000];
    Arrays.fill(metadata, (byte) value);
    return metadata;
  }
}
