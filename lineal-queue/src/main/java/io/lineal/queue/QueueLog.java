package io.lineal.queue;

import io.lineal.core.spi.PartitionLog;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One partition's log on the site's queue nodes. Confined to the owner thread. */
final class QueueLog implements PartitionLog {
  private final Supplier<@Nullable PartitionLedgers> ledgersIfJoined;
  private final OwnerThread owner;

  /** {@code ledgersIfJoined} gives null until the node has verified the queue's identity. */
  QueueLog(Supplier<@Nullable PartitionLedgers> ledgersIfJoined, OwnerThread owner) {
    this.ledgersIfJoined = ledgersIfJoined;
    this.owner = owner;
  }

  @Override
  public void open(
      long firstNeededPosition, Consumer<Writer> onOpened, Consumer<Exception> onFailure) {
    PartitionLedgers ledgers = ledgersIfJoined.get();
    owner.runBlocking(
        () -> {
          if (ledgers == null) {
            throw new IOException(
                "this node has not yet verified the identity of the site's queue");
          }
          return new LedgerWriter(ledgers, ledgers.openNextEpoch(firstNeededPosition), owner);
        },
        onOpened,
        onFailure);
  }

  @Override
  public boolean isMajorityReachable() {
    PartitionLedgers ledgers = ledgersIfJoined.get();
    return ledgers != null && ledgers.isMajorityReachable();
  }

  @Override
  public void probeTail(LongConsumer onTail) {
    PartitionLedgers ledgers = ledgersIfJoined.get();
    if (ledgers != null) {
      var _ = ledgers.probeTail().thenAccept(tail -> owner.execute(() -> onTail.accept(tail)));
    }
  }
}
