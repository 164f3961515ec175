package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Decides when a node's disk operations start. Its faults outlast the node's processes. */
final class DiskDevice {
  enum Fault {
    /** Writes wait, and reads go on. */
    FULL,
    /** 20 operations start per second. */
    SLOW,
    /** Every operation waits. */
    HUNG
  }

  private static final long SLOW_INTERVAL = 50 * MILLISECOND;

  private final EventLoop loop;
  private final List<Fault> faults = new ArrayList<>();
  private final Queue<Runnable> reads = new ArrayDeque<>();
  private final Queue<Runnable> writes = new ArrayDeque<>();
  private boolean busy;

  DiskDevice(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the action that ends {@code fault}. */
  Runnable startFault(Fault fault) {
    faults.add(fault);
    return () -> {
      faults.remove(fault);
      startOperations();
    };
  }

  boolean acceptsWrites() {
    return !faults.contains(Fault.FULL) && !faults.contains(Fault.HUNG);
  }

  void submitRead(Runnable operation) {
    reads.add(operation);
    startOperations();
  }

  void submitWrite(Runnable operation) {
    writes.add(operation);
    startOperations();
  }

  private void startOperations() {
    while (!busy && !faults.contains(Fault.HUNG)) {
      Runnable operation = acceptsWrites() && !writes.isEmpty() ? writes.poll() : reads.poll();
      if (operation == null) {
        return;
      }
      operation.run();
      if (faults.contains(Fault.SLOW)) {
        busy = true;
        loop.schedule(SLOW_INTERVAL, this::endInterval);
      }
    }
  }

  private void endInterval() {
    busy = false;
    startOperations();
  }
}
