package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.cluster.fault.Concurrently;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes that must succeed, before the faults begin and after the audit. */
public final class RequiredWrites {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_WRITES_BEFORE_MOVE = 20;

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final String runId;

  public RequiredWrites(Endpoints endpoints, Recorder recorder, String runId) {
    this.endpoints = endpoints;
    this.recorder = recorder;
    this.runId = runId;
  }

  /** Fails if an interrupted move has left a hot key without a master. */
  public void writeHotKeys() throws IOException, InterruptedException {
    List<Integer> sites = endpoints.listSiteIds();
    Concurrently.runSteps(
        IntStream.range(0, Workload.HOT_KEY_COUNT)
            .<Concurrently.Step>mapToObj(
                index ->
                    () ->
                        writeUntilAcknowledged(
                            KeyClass.HOT.createKey(runId, index), sites.get(index % sites.size())))
            .toList());
  }

  /** P15: writes one key from each site in turn, until it has moved there. */
  public void writeTravelKey() throws IOException, InterruptedException {
    String key = KeyClass.TRAVEL.createKey(runId, 0);
    for (int site : endpoints.listSiteIds()) {
      writeUntilMoved(key, site);
    }
  }

  /**
   * Creates each probe key at its own site, because a probe measures the outages of its key's
   * master.
   */
  public void createProbeKeys() throws IOException, InterruptedException {
    List<Concurrently.Step> steps = new ArrayList<>();
    for (int site : endpoints.listSiteIds()) {
      for (int partition = 0; partition < endpoints.getConfig().partitionCount(); partition++) {
        String key = endpoints.createProbeKey(runId, site, partition);
        steps.add(() -> writeUntilMoved(key, site));
      }
    }
    Concurrently.runSteps(steps);
  }

  private void writeUntilMoved(String key, int site) throws IOException, InterruptedException {
    for (int count = 0; count < MAX_WRITES_BEFORE_MOVE; count++) {
      if (writeUntilAcknowledged(key, site).response().masterSite() == site) {
        return;
      }
    }
  }

  private Call writeUntilAcknowledged(String key, int site)
      throws IOException, InterruptedException {
    return writeUntilAcknowledged(Request.createUpdate(key, List.of(), List.of()), site);
  }

  Call writeUntilAcknowledged(Request write, int site) throws IOException, InterruptedException {
    long deadlineNanos = recorder.getElapsedNanos() + WRITE_TIMEOUT.toNanos();
    while (true) {
      Call call = recorder.sendRequest(endpoints.getJavaEndpoint(site), write);
      if (call.isAcknowledgedWrite()) {
        return call;
      }
      if (call.endNanos() > deadlineNanos) {
        throw new IOException("a key cannot be written after the faults: " + call);
      }
      Thread.sleep(Duration.ofMillis(200));
    }
  }
}
