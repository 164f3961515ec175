package io.lineal.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The slow requests of one node, newest first. */
public record SlowRequestReport(List<Entry> requests) {
  /**
   * One attempt at one replica. It has no field name or value.
   *
   * @param timeMillis when it was answered, on the node's wall clock
   * @param waitMillis the parts of {@code totalMillis}, by cause
   * @param identity the service identity that sent it, if the replica knows that
   * @param forwardedFrom the client's site, if that is not the node's
   * @param forwardedTo the last site to which the node forwarded the request
   */
  public record Entry(
      long timeMillis,
      String operation,
      @JsonUnwrapped KeyText keyText,
      String status,
      double totalMillis,
      Map<String, Double> waitMillis,
      @Nullable String identity,
      @Nullable String forwardedFrom,
      @Nullable String forwardedTo) {}
}
