package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.core.spi.QueueSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Full and nearly full disks of queue nodes. */
final class DiskSpaceTest extends QueueSiteFixture {

  @Test
  void commitsWhileOneDiskIsFullAndRepairsItAfterwards() throws IOException {
    NumberedEntries largeEntries = new NumberedEntries(1 << 20);
    await().until(() -> TestFiles.findFiles(site.getDirectory(0), SEGMENTS).size() == 3);
    // No segment can be created while a directory has the name of the temporary file.
    Path obstacle = Files.createDirectory(site.getDirectory(0).resolve("journal/spare.tmp"));

    largeEntries.commit(site.open(client, 0), 110);
    largeEntries.commit(site.open(client, 0), 5);

    assertThat(site.fetchStatus(0).inventory()).isNotEqualTo(site.fetchStatus(1).inventory());
    assertThat(TestFiles.findFiles(site.getDirectory(0), SEGMENTS)).hasSize(3);
    await().atMost(TaskQueue.TIMEOUT).until(() -> !site.isReady(0));
    Files.delete(obstacle);
    site.awaitReady(0);
    site.awaitRepair();
    largeEntries.verify(site.open(client, 0), 115);
  }

  @Test
  void reportsTheSpaceOfAMajorityBeforeItsJournalsAreFull() throws IOException {
    NumberedEntries largeEntries = new NumberedEntries(1 << 20);
    for (int index = 0; index < 2; index++) {
      Path dataDirectory = site.getDirectory(index);
      await()
          .atMost(TaskQueue.TIMEOUT)
          .until(() -> TestFiles.findFiles(dataDirectory, SEGMENTS).size() == 3);
      Files.createDirectory(dataDirectory.resolve("journal/spare.tmp"));
    }
    BlockingWriter writer = site.open(client, 0);

    largeEntries.commit(writer, 40);
    waitForSpace(writer, QueueSpace.LOW);
    largeEntries.commit(writer, 30);
    waitForSpace(writer, QueueSpace.CRITICAL);

    BlockingWriter successor = site.open(client, 0);
    ENTRIES.commit(successor, 1);
    successor.getWriter().trim(71);
    waitForSpace(successor, QueueSpace.AVAILABLE);
  }

  @Test
  void reportsEachLogItsShareOfTheDisks() throws IOException {
    BlockingWriter writer = site.open(client, 0);
    long shareBytes = Files.getFileStore(directory).getTotalSpace() / 4;

    await()
        .atMost(TaskQueue.TIMEOUT)
        .until(() -> writer.getWriter().getCapacityBytes() <= shareBytes);

    assertThat(writer.getWriter().getCapacityBytes()).isGreaterThanOrEqualTo((32 << 20) / 4);
  }

  private static void waitForSpace(BlockingWriter writer, QueueSpace expected) {
    await().atMost(TaskQueue.TIMEOUT).until(() -> writer.getWriter().getSpace() == expected);
  }
}
