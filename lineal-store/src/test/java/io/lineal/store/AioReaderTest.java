package io.lineal.store;

import static io.lineal.store.disk.StoreFile.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.store.disk.DirectDirectory;
import io.lineal.store.disk.StoreFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AioReaderTest {
  @Test
  void answersMoreReadsThanMayBeInFlight(@TempDir Path directory) throws IOException {
    byte[] contents = new byte[BLOCK_BYTES];
    new Random(1).nextBytes(contents);
    StoreFile file = new DirectDirectory(directory).openFile("file");
    try (StoreFixture fixture = new StoreFixture(directory, 1 << 20)) {
      file.write(0, contents, BLOCK_BYTES);
      Map<Integer, Byte> results = new HashMap<>();

      for (int index = 0; index < BLOCK_BYTES; index++) {
        int offset = index;
        fixture.reader.read(file, offset, 1, (bytes, _) -> results.put(offset, bytes[0]));
      }
      fixture.runUntil(() -> results.size() == BLOCK_BYTES);

      results.forEach((offset, value) -> assertThat(value).isEqualTo(contents[offset]));
    } finally {
      file.close();
    }
  }

  @Test
  void shortReadReturnsOnlyTheBytesOfTheFile(@TempDir Path directory) throws IOException {
    byte[] contents = new byte[BLOCK_BYTES];
    new Random(1).nextBytes(contents);
    StoreFile file = new DirectDirectory(directory).openFile("file");
    try (StoreFixture fixture = new StoreFixture(directory, 1 << 20)) {
      file.write(0, contents, BLOCK_BYTES);
      CompletableFuture<byte[]> result = new CompletableFuture<>();

      fixture.reader.read(
          file, 100, BLOCK_BYTES, (bytes, length) -> result.complete(Arrays.copyOf(bytes, length)));
      fixture.runUntil(result::isDone);

      assertThat(result.join()).isEqualTo(Arrays.copyOfRange(contents, 100, BLOCK_BYTES));
    } finally {
      file.close();
    }
  }
}
