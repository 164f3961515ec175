package io.lineal.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
  @Test
  void countsWrittenPagesButNotUnreadOnes(@TempDir Path directory) throws IOException {
    Files.write(directory.resolve("written"), new byte[1 << 20]);
    Files.createFile(directory.resolve("empty"));
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve("sparse").toFile(), "rw")) {
      file.setLength(64 << 20);
    }

    assertThat(PageCache.computeCachedBytes(directory)).isEqualTo(1 << 20);
  }
}
