package io.lineal.core.partition;

import io.lineal.core.spi.RecordReader.MutationFilter;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes all records of a partition to a handler, one page at a time, which paces the scan. */
public final class PartitionWalk {
  private static final int PAGE_BYTES = 256 << 10;

  private final ReplicaView replica;
  private final MutationFilter filter;
  private final BooleanSupplier canContinue;
  private final PageHandler handler;
  private final int firstSlot;
  private final int endSlot;
  private @Nullable ScanPosition position;
  private boolean busy;

  /** Handles the records of one page. */
  @FunctionalInterface
  public interface PageHandler {
    /** Calls {@code onHandled} with true, or with false to get the page again at a later step. */
    void handlePage(List<ScanPage.Entry> records, Consumer<Boolean> onHandled);
  }

  public PartitionWalk(ReplicaView replica, BooleanSupplier canContinue, PageHandler handler) {
    this(replica, (_, _) -> true, canContinue, handler);
  }

  /** Passes only the records that match {@code filter}. */
  public PartitionWalk(
      ReplicaView replica,
      MutationFilter filter,
      BooleanSupplier canContinue,
      PageHandler handler) {
    int index = replica.runtime().settings().partition();
    int partitionCount = replica.runtime().settings().partitionCount();
    this.replica = replica;
    this.filter = filter;
    this.canContinue = canContinue;
    this.handler = handler;
    this.firstSlot = Slots.getFirstSlot(index, partitionCount);
    this.endSlot = Slots.getFirstSlot(index + 1, partitionCount);
    this.position = ScanPosition.atSlot(firstSlot);
  }

  public boolean isFinished() {
    return position == null;
  }

  /** Returns the fraction of the partition's slots that has been handled. */
  public double getProgress() {
    return position == null ? 1 : (double) (position.slot() - firstSlot) / (endSlot - firstSlot);
  }

  /** Starts the walk, or resumes it. It then runs until {@code canContinue} or a page fails. */
  public void step() {
    if (!busy && position != null && canContinue.getAsBoolean()) {
      busy = true;
      replica.store().scan(position, PAGE_BYTES, filter, this::handlePage);
    }
  }

  private void handlePage(ScanPage page) {
    if (!canContinue.getAsBoolean()) {
      busy = false;
      return;
    }
    handler.handlePage(
        page.entries(),
        succeeded -> {
          busy = false;
          if (succeeded) {
            position = page.next();
            replica.runtime().scheduler().execute(this::step);
          }
        });
  }
}
