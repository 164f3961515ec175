package io.lineal.server.replica;

import io.lineal.core.spi.PartitionLog;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A log whose writer the host can release, because a replica that has thrown cannot. */
final class CloseableLog implements PartitionLog {
  private final PartitionLog log;
  private @Nullable Writer latestWriter;

  CloseableLog(PartitionLog log) {
    this.log = log;
  }

  @Override
  public void open(
      long firstNeededPosition, Consumer<Writer> onOpened, Consumer<Exception> onFailure) {
    log.open(
        firstNeededPosition,
        writer -> {
          latestWriter = writer;
          onOpened.accept(writer);
        },
        onFailure);
  }

  @Override
  public boolean isMajorityReachable() {
    return log.isMajorityReachable();
  }

  @Override
  public void probeTail(LongConsumer onTail) {
    log.probeTail(onTail);
  }

  void close() {
    if (latestWriter != null) {
      latestWriter.close();
    }
  }
}
