package io.lineal.queue.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadSchedulingTest {
  private static final Path STATISTICS = Path.of("/proc/thread-self/sched");

  @Test
  void timeSliceAppliesToTheCallerButNotToItsChildren() throws Exception {
    assumeTrue(
        Files.exists(STATISTICS) && Files.readString(STATISTICS).contains("se.slice"),
        "the kernel has no time slice per thread");
    long defaultNanos = readSliceNanos();

    List<Long> sliceNanos =
        callInNewThread(
            () -> {
              assertThat(ThreadScheduling.setTimeSlice(Duration.ofNanos(123_000))).isTrue();
              return List.of(readSliceNanos(), callInNewThread(() -> readSliceNanos()));
            });

    assertThat(sliceNanos).containsExactly(123_000L, defaultNanos);
  }

  private static long readSliceNanos() throws Exception {
    return Long.parseLong(
        Files.readString(STATISTICS).replaceAll("(?s).*se\\.slice\\s*:\\s*(\\d+).*", "$1"));
  }

  private static <T> T callInNewThread(Callable<T> callable) throws Exception {
    FutureTask<T> task = new FutureTask<>(callable);
    new Thread(task).start();
    return task.get();
  }
}
