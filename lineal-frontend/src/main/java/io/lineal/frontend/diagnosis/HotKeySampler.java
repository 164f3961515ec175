package io.lineal.frontend.diagnosis;

import io.lineal.protocol.MutableRead;
import io.lineal.protocol.Request;
import java.util.concurrent.ThreadLocalRandom;

/** Passes a sample of requests on, so that the others pay only for a decrement. Not thread-safe. */
public final class HotKeySampler {
  private final HotKeyCounter counter;
  private int requestsUntilSample = drawInterval();

  public HotKeySampler(HotKeyCounter counter) {
    this.counter = counter;
  }

  public void countRequest(Request request) {
    if (--requestsUntilSample == 0) {
      recordSample(request);
    }
  }

  public void countRead(MutableRead read) {
    if (--requestsUntilSample == 0) {
      recordSample(read.createRequest());
    }
  }

  private void recordSample(Request request) {
    requestsUntilSample = drawInterval();
    counter.recordSample(request);
  }

  /** A fixed interval could match a client's cycle of keys, and report one of them as hot. */
  private static int drawInterval() {
    return ThreadLocalRandom.current().nextInt(1, 2 * HotKeyCounter.MEAN_REQUESTS_PER_SAMPLE);
  }
}
