package io.lineal.check.load;

import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Two more probes for each site and partition. They notice the outages that a {@link
 * KeyClass#PROBE} key does not: one writes records that are not cached, and one needs another site.
 */
public final class OutageProbes {
  /** A probe returns to a record after 25 s, when other writes have replaced the cache. */
  private static final int COLD_KEY_COUNT = 500;

  private static final int WRITES_PER_SECOND = 20;
  private static final int LOADER_COUNT = 16;

  private record Probe(int site, List<String> coldKeys, String replicatedKey) {}

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final RequiredWrites writes;
  private final List<Probe> probes = new ArrayList<>();

  public OutageProbes(Endpoints endpoints, Recorder recorder, String runId) {
    this.endpoints = endpoints;
    this.recorder = recorder;
    writes = new RequiredWrites(endpoints, recorder, runId);
    for (SiteConfig site : endpoints.getConfig().sites()) {
      for (int partition = 0; partition < endpoints.getConfig().partitionCount(); partition++) {
        probes.add(
            new Probe(
                site.id(),
                endpoints.createProbeKeys(
                    KeyClass.COLD, runId, site.id(), partition, COLD_KEY_COUNT),
                endpoints
                    .createProbeKeys(KeyClass.REPLICATED, runId, site.id(), partition, 1)
                    .getFirst()));
      }
    }
  }

  /** Writes a megabyte for each probe. An insert makes the writer's site the master. */
  public void createRecords() throws IOException, InterruptedException {
    List<Step> steps = new ArrayList<>();
    for (Probe probe : probes) {
      Queue<String> keys = new ConcurrentLinkedQueue<>(probe.coldKeys());
      steps.addAll(Collections.nCopies(LOADER_COUNT, () -> insertRecords(keys, probe.site())));
    }
    Concurrently.runSteps(steps);
  }

  void scheduleTasks(TaskScheduler scheduler) {
    int siteCount = Math.min(2, endpoints.getConfig().sites().size());
    for (Probe probe : probes) {
      Endpoint endpoint = endpoints.getJavaEndpoint(probe.site());
      AtomicInteger writeCount = new AtomicInteger();
      scheduler.scheduleTask(
          WRITES_PER_SECOND,
          1,
          _ -> {
            String key = probe.coldKeys().get(writeCount.getAndIncrement() % COLD_KEY_COUNT);
            recorder.sendRequest(endpoint, Request.createUpdate(key, List.of(), List.of()));
          });
      Request replicated =
          Request.createUpdate(probe.replicatedKey(), List.of(), List.of())
              .withSiteCount(siteCount);
      scheduler.scheduleTask(WRITES_PER_SECOND, 1, _ -> recorder.sendRequest(endpoint, replicated));
    }
  }

  private void insertRecords(Queue<String> keys, int site)
      throws IOException, InterruptedException {
    for (String key = keys.poll(); key != null; key = keys.poll()) {
      writes.writeUntilAcknowledged(
          Request.createUpdate(key, List.of(FieldValues.LARGE_FIELD), List.of()), site);
    }
  }
}
