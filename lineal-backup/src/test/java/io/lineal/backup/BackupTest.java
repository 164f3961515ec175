package io.lineal.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.ChangeBatch;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupTest {
  @Test
  void failsWhenItKeepsFallingBehindTheLogs() throws IOException {
    ChangeBatch skip =
        new ChangeBatch(0, new ChangePage(List.of(), Bytes.EMPTY, true, false, 1000, 0));
    int[] skipCounts = new int[1];
    for (int count = 0; count < 3; count++) {
      Backup.countSkip(skip, skipCounts);
    }
    assertThatThrownBy(() -> Backup.countSkip(skip, skipCounts))
        .hasMessageContaining("trimmed faster");
  }
}
