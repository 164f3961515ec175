package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.PipelineWindow.MAX_EXEMPT_COUNT;
import static io.lineal.frontend.redis.PipelineWindow.MAX_RUNNING_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O10: each test starts with a full window. */
class PipelineWindowTest {
  private static final int LENGTH = 200;

  private long nowNanos;
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final PipelineWindow window =
      new PipelineWindow(channel.eventLoop(), () -> nowNanos, Duration.ofMillis(1800));
  private final List<String> resumedNames = new ArrayList<>();

  @BeforeEach
  void fillWindow() {
    PipelineWindow.Pipeline pipeline = createPipeline("first");
    for (int count = MAX_RUNNING_COUNT; count > 0; count--) {
      assertThat(pipeline.prepareWrite(count, 0, 0, true)).isTrue();
      assertThat(pipeline.tryStartWrite()).isTrue();
    }
  }

  @Test
  void shortPipelineDoesNotWait() {
    PipelineWindow.Pipeline pipeline = createPipeline("short");
    assertThat(pipeline.prepareWrite(MAX_EXEMPT_COUNT, 0, 0, true)).isTrue();
    assertThat(pipeline.tryStartWrite()).isTrue();
  }

  @Test
  void oldestPipelineResumesFirstAndPassesOnUnusedPermits() {
    PipelineWindow.Pipeline older = createPipeline("older");
    assertThat(createPipeline("newer").prepareWrite(LENGTH, 0, -1, true)).isFalse();
    assertThat(older.prepareWrite(LENGTH, 0, -2, true)).isFalse();

    window.finishWrite();
    assertThat(resumedNames).containsExactly("older");
    older.releasePermits();
    assertThat(resumedNames).containsExactly("older", "newer");
  }

  @Test
  void waitingWritesAreRefusedBeforeTheirTimeoutUnlessTheyAreBulk() {
    PipelineWindow.Pipeline pipeline = createPipeline("interactive");
    assertThat(pipeline.prepareWrite(LENGTH, 0, 0, true)).isFalse();
    assertThat(createPipeline("bulk").prepareWrite(LENGTH, 0, 1, false)).isFalse();

    nowNanos = MILLISECONDS.toNanos(1700);
    channel.advanceTimeBy(1700, MILLISECONDS);
    channel.runPendingTasks();

    assertThat(resumedNames).containsExactly("interactive");
    assertThat(pipeline.prepareWrite(LENGTH, 0, 0, true)).isTrue();
    assertThat(pipeline.tryStartWrite()).isFalse();
    assertThat(pipeline.prepareWrite(LENGTH, 0, nowNanos, true))
        .as("a newer write waits")
        .isFalse();
  }

  private PipelineWindow.Pipeline createPipeline(String name) {
    return window.new Pipeline(() -> resumedNames.add(name));
  }
}
