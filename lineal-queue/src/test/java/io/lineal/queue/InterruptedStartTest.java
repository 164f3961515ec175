package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails each file operation of a node's start and stop in turn, and all that follow it. The node
 * leaves the files that a kill or a full disk at that operation would leave.
 */
final class InterruptedStartTest {
  private static final NumberedEntries ENTRIES = new NumberedEntries(1000);

  @TempDir Path directory;

  /** Node 1 is down, so node 0 has the only copy of the last epoch, and must stay original. */
  @Test
  void majorityResumesAfterAFailureAtEachFileOperation() throws IOException {
    try (TestSite site = new TestSite(directory, 3)) {
      site.startAll();
      QueueClient client = site.joinClient();
      site.stopNode(2);
      site.awaitReady(0, 1);
      ENTRIES.commit(site.open(client, 0), 20);
      site.stopAll();
      site.startNode(2);

      List<String> failedOperations = new ArrayList<>();
      while (true) {
        String operation = runUntilFailure(site, failedOperations.size());
        if (operation.isEmpty()) {
          break;
        }
        failedOperations.add(operation);
        site.startNode(0);
        await("the catch-up after the failure of " + operation)
            .pollDelay(Duration.ZERO)
            .pollInterval(Duration.ofMillis(10))
            .atMost(TaskQueue.TIMEOUT)
            .until(() -> hasCaughtUp(site));
        site.stopNode(0);
      }

      assertThat(failedOperations).contains("rename version-2", "rename marker", "rename stamp");
      site.startNode(0);
      site.awaitReady(0, 2);
      BlockingWriter writer = site.open(client, 0);
      assertThat(writer.getWriter().getEpoch()).isEqualTo(2);
      ENTRIES.verify(writer, 20);
    }
  }

  /** Starts and stops node 0. Returns the operation that failed, or "" if it made fewer. */
  private static String runUntilFailure(TestSite site, int operationIndex) {
    AtomicInteger operationCount = new AtomicInteger();
    AtomicReference<String> failedOperation = new AtomicReference<>("");
    FaultyFileSystem fileSystem =
        new FaultyFileSystem(
            (operation, path) -> {
              int index = operationCount.getAndIncrement();
              if (index == operationIndex) {
                failedOperation.set(operation + " " + path.getFileName());
              }
              if (index >= operationIndex) {
                throw new IOException("No space left on device");
              }
            });
    Path dataDirectory = fileSystem.wrapPath(site.getDirectory(0));
    try (QueueNode _ =
        QueueNode.start(
            new QueueNodeSettings(TestSite.SITE, site.getAddresses(), 0, dataDirectory))) {
      await()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(10))
          .atMost(TaskQueue.TIMEOUT)
          .until(() -> operationCount.get() > operationIndex || hasCaughtUp(site));
    } catch (IOException e) {
      assertThat(e).hasMessage("No space left on device");
    }
    return failedOperation.get();
  }

  private static boolean hasCaughtUp(TestSite site) {
    try {
      return site.fetchStatus(0).diskState() == DiskState.CURRENT;
    } catch (IOException notListening) {
      return false;
    }
  }
}
