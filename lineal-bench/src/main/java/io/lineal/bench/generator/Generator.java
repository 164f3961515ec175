package io.lineal.bench.generator;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.RequestStream;
import io.lineal.bench.workload.Workload;
import java.util.List;

/** The open loop of one worker: on every tick it sends whatever is due, answered or not. */
final class Generator {
  /** Requests that are due within one tick share their system calls. */
  private static final long TICK_NANOS = 300_000;

  /** Lets the thread receive answers while it works off a backlog. */
  private static final int MAX_REQUESTS_PER_TICK = 1024;

  /** A request that is later than this is skipped and counted as an error. */
  private static final long MAX_SEND_DELAY_NANOS = 1_000_000_000;

  private final Worker worker;
  private final RequestStream stream;
  private final ReadSender reads;
  private final WriteSender writes;
  private final long endNanos;

  Generator(
      Worker worker,
      List<Worker> workers,
      RequestStream stream,
      Driver driver,
      ExpectedState state) {
    this.worker = worker;
    this.stream = stream;
    MasterTracker masters = new MasterTracker(driver, state.getTable(), worker.getSite());
    reads = new ReadSender(worker, masters, state);
    LagProber prober = new LagProber(worker, workers, masters, state.getKeySpace());
    writes = new WriteSender(worker, masters, state, prober);
    Workload workload = state.getWorkload();
    endNanos = (workload.warmupSeconds() + workload.durationSeconds()) * 1_000_000_000L;
  }

  /** Sends the requests that are due, and schedules itself again until the schedule ends. */
  void runTick() {
    long nowNanos = worker.getElapsedNanos();
    int sentCount = 0;
    while (sentCount < MAX_REQUESTS_PER_TICK && stream.advance(Math.min(nowNanos, endNanos))) {
      long scheduledNanos = stream.getScheduledNanos();
      Tally tally = worker.getTally(scheduledNanos);
      if (nowNanos - scheduledNanos > MAX_SEND_DELAY_NANOS) {
        tally.recordError(LatencyClass.SEND_DELAY, "not_sent");
        tally.addCount(Counter.UNSENT_REQUESTS, 1);
      } else {
        tally.recordLatency(LatencyClass.SEND_DELAY, nowNanos - scheduledNanos);
        sendRequest(scheduledNanos, nowNanos);
        sentCount++;
      }
    }
    if (sentCount == MAX_REQUESTS_PER_TICK || nowNanos < endNanos) {
      worker.scheduleTask(this::runTick, TICK_NANOS);
    }
  }

  private void sendRequest(long scheduledNanos, long nowNanos) {
    OperationType type = writes.isReinsertDue(nowNanos) ? OperationType.INSERT : stream.getType();
    if (type.isWrite()) {
      writes.sendWrite(type, stream.getUser(), scheduledNanos, nowNanos);
    } else if (type == OperationType.MULTI_READ) {
      reads.sendMultiRead(stream);
    } else {
      reads.sendRead(type, stream.drawReadKeyId(0), scheduledNanos, nowNanos);
    }
  }
}
