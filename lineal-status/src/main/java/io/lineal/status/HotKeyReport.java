package io.lineal.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;

/**
 * The most requested keys of one node, hottest first. All rates are estimates from a sample.
 *
 * @param requestsPerSecond the rate of all keys, listed or not
 */
public record HotKeyReport(double windowSeconds, double requestsPerSecond, List<HotKey> keys) {
  public record HotKey(
      @JsonUnwrapped KeyText keyText, double readsPerSecond, double writesPerSecond) {}
}
