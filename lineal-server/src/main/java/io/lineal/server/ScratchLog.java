package io.lineal.server;

import static java.util.Objects.requireNonNull;

import io.lineal.core.spi.PartitionLog;
import io.lineal.queue.LogProvider;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log of a {@link ScratchCluster}'s replica, which is its only writer. It keeps every entry on
 * the heap; the duration of the warm-up bounds them.
 */
final class ScratchLog implements PartitionLog {
  record Provider(UUID queueId) implements LogProvider {
    @Override
    public PartitionLog getLog(int partition, Executor ownerThread, EventLoop loop) {
      return new ScratchLog(ownerThread);
    }

    @Override
    public UUID getQueueId() {
      return queueId;
    }
  }

  private final List<byte[]> entries = new ArrayList<>();
  private final Executor ownerThread;
  private long lastEpoch;

  private ScratchLog(Executor ownerThread) {
    this.ownerThread = ownerThread;
  }

  @Override
  public void open(
      long firstNeededPosition, Consumer<Writer> onOpened, Consumer<Exception> onFailure) {
    Writer writer = new ScratchWriter();
    ownerThread.execute(() -> onOpened.accept(writer));
  }

  private final class ScratchWriter implements Writer {
    private final long epoch = ++lastEpoch;
    private final long recoveredPosition = entries.size();
    private @Nullable Listener listener;
    private boolean closed;

    @Override
    public long getEpoch() {
      return epoch;
    }

    @Override
    public long getRecoveredPosition() {
      return recoveredPosition;
    }

    @Override
    public long getFirstPosition() {
      return 1;
    }

    @Override
    public boolean needsNewEpoch() {
      return false;
    }

    @Override
    public void setListener(Listener newListener) {
      listener = newListener;
    }

    @Override
    public void append(byte[] entry) {
      entries.add(entry);
      long position = entries.size();
      ownerThread.execute(
          () -> {
            if (!closed) {
              requireNonNull(listener).onCommitted(position);
            }
          });
    }

    @Override
    public void confirmEpoch(Runnable onConfirmed) {
      ownerThread.execute(onConfirmed);
    }

    @Override
    public void read(
        long fromPosition,
        long toPosition,
        int maxBytes,
        Consumer<List<byte[]>> onEntries,
        Consumer<Exception> onFailure) {
      byte[] entry = entries.get(Math.toIntExact(fromPosition - 1));
      ownerThread.execute(() -> onEntries.accept(List.of(entry)));
    }

    @Override
    public void trim(long position) {}

    @Override
    public void close() {
      closed = true;
    }
  }
}
