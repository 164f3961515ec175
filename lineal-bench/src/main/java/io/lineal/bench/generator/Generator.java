package io.lineal.bench.generator;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.verify.KeyTable;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.RequestStream;
import io.lineal.bench.workload.Workload;
import java.util.List;

/**
 * The open loop of one worker: each tick sends the requests that are due, without waiting for
 * earlier replies.
 */
final class Generator {

  /** Bounds a tick, so that the thread also receives replies while it has a backlog. */
  private static final int MAX_REQUESTS_PER_TICK = 1024;

  /** A request that is later than this is skipped and counted as an error. */
  private static final long MAX_SEND_DELAY_NANOS = 1_000_000_000;

  /** The rate rises over this part of the warm-up, so that cold code builds no backlog. */
  private static final double RAMP_FRACTION = 0.75;

  private final Worker worker;
  private final RequestStream stream;
  private final KeyTable table;
  private final ReadSender reads;
  private final WriteSender writes;
  private final MasterTracker masters;
  private final SharedCounters counters;
  private final long tickNanos;
  private final long rampNanos;
  private final long endNanos;
  private double rampCredit;

  Generator(
      Worker worker,
      List<Worker> workers,
      RequestStream stream,
      Driver driver,
      ExpectedState state,
      SharedCounters counters,
      long tickNanos) {
    this.tickNanos = tickNanos;
    this.worker = worker;
    this.stream = stream;
    table = state.getTable();
    this.counters = counters;
    masters = new MasterTracker(driver, state, worker.getSite());
    reads = new ReadSender(worker, masters, state);
    LagProber prober = new LagProber(worker, workers, masters, state.getKeySpace());
    writes = new WriteSender(worker, masters, state, prober);
    Workload workload = state.getWorkload();
    rampNanos = (long) (workload.warmupSeconds() * 1e9 * RAMP_FRACTION);
    endNanos = (workload.warmupSeconds() + workload.durationSeconds()) * 1_000_000_000L;
  }

  /** Sends the requests that are due, and schedules itself again until the schedule ends. */
  void runTick() {
    long nowNanos = worker.getElapsedNanos();
    long dueNanos = Math.min(nowNanos, endNanos);
    int sentCount = 0;
    while (sentCount < MAX_REQUESTS_PER_TICK && stream.hasBacklog(dueNanos)) {
      sentCount += sendBatch(stream.drawBatch(dueNanos), nowNanos);
    }
    if (stream.hasBacklog(dueNanos)) {
      worker.scheduleTask(this::runTick, 0);
    } else if (nowNanos < endNanos) {
      // At a low rate, ticks with nothing to send would take a third of a two-core machine.
      worker.scheduleTask(this::runTick, Math.max(tickNanos, stream.getNextDueNanos() - nowNanos));
    }
  }

  /** Returns the number of requests that were sent rather than skipped. */
  private int sendBatch(int requestCount, long nowNanos) {
    for (int index = 0; index < requestCount; index++) {
      table.prefetchRow(stream.getRow(index));
    }
    int sentCount = 0;
    for (int index = 0; index < requestCount; index++) {
      long scheduledNanos = stream.getScheduledNanos(index);
      if (scheduledNanos < rampNanos && !isAdmittedByRamp(scheduledNanos)) {
        continue;
      }
      Tally tally = worker.getTally(scheduledNanos);
      if (nowNanos - scheduledNanos > MAX_SEND_DELAY_NANOS) {
        tally.recordError(LatencyClass.SEND_DELAY, "not_sent");
        tally.addCount(Counter.UNSENT_REQUESTS, 1);
      } else {
        tally.recordLatency(LatencyClass.SEND_DELAY, nowNanos - scheduledNanos);
        sendRequest(index, scheduledNanos, nowNanos);
        sentCount++;
      }
    }
    return sentCount;
  }

  private boolean isAdmittedByRamp(long scheduledNanos) {
    rampCredit += Math.pow((double) scheduledNanos / rampNanos, 2);
    if (rampCredit < 1) {
      return false;
    }
    rampCredit--;
    return true;
  }

  private void sendRequest(int index, long scheduledNanos, long nowNanos) {
    OperationType type =
        writes.isReinsertDue(nowNanos) ? OperationType.INSERT : stream.getType(index);
    if (type == OperationType.INCREMENT) {
      counters.sendIncrement(worker, masters, stream.getUser(index), scheduledNanos);
    } else if (type.isWrite()) {
      writes.sendWrite(type, stream.getUser(index), scheduledNanos, nowNanos);
    } else if (type == OperationType.MULTI_READ) {
      reads.sendMultiRead(position -> stream.drawReadKeyId(index, position), scheduledNanos);
    } else {
      reads.sendRead(type, stream.drawReadKeyId(index, 0), scheduledNanos, nowNanos);
    }
  }
}
