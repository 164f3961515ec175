package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.WriteRequest;

/** T7: gives writes idempotency keys, and repeats them at any site, also after they expire. */
final class KeyedWorkload {
  private static final long REPEAT_TIMEOUT = 2 * SECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final Client client;

  /** No repeat starts from then on, because the checks of liveness need a quiet cluster. */
  private long endNanos;

  KeyedWorkload(Cluster cluster, Client client) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.client = client;
  }

  void enableKeys(long durationNanos) {
    endNanos = environment.loop.getNanos() + durationNanos;
  }

  /** Sends {@code request} from {@code site}; while keys are enabled, mostly with a key. */
  void issueWrite(int site, WriteRequest request) {
    if (environment.loop.getNanos() >= endNanos || environment.drawBoolean(0.3)) {
      client.write(site, cluster.timelines.registerWrite(request));
      return;
    }
    // A client's clock can be wrong, and an old key expires within a short run.
    long ageMillis = environment.drawBoolean(0.6) ? 0 : environment.random.nextLong(-7000, 70_000);
    IdempotencyStamp stamp =
        new IdempotencyStamp(
            environment.getTrueMillis() - ageMillis,
            IdempotencyStamp.computeFingerprint(request),
            environment.random.nextInt(3));
    Write write = cluster.timelines.registerWrite(request.withStamp(stamp));
    client.write(site, write);
    for (int count = environment.random.nextInt(5); count > 0; count--) {
      environment.loop.schedule(
          environment.drawDuration(50L * count * count * MILLISECOND, 100 * SECOND),
          () -> repeatWrite(write, stamp));
    }
  }

  private void repeatWrite(Write write, IdempotencyStamp stamp) {
    if (environment.loop.getNanos() >= endNanos) {
      return;
    }
    long deadlineNanos =
        Math.max(write.request.deadlineNanos(), environment.loop.getNanos() + REPEAT_TIMEOUT);
    // The fields stay the same, so that the timelines can fold whichever request commits.
    long fingerprint = stamp.fingerprint() + (environment.drawBoolean(0.1) ? 1 : 0);
    write.request =
        write
            .request
            .withAttempt(0, deadlineNanos)
            .withStamp(
                new IdempotencyStamp(
                    stamp.createdMillis(), fingerprint, environment.random.nextInt(3)));
    client.write(cluster.drawSite(), write);
  }
}
