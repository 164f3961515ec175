package io.lineal.simulator;

import java.util.List;

/** The probability of each fault of a single message or I/O operation. */
record FaultRates(
    double messageLoss,
    double messageDelay,
    double logDelay,
    double logFailure,
    double storeDelay,
    double cacheEviction,
    double cacheFull) {
  static final FaultRates NONE = new FaultRates(0, 0, 0, 0, 0, 0, 0);

  /** Each rate is often zero, because frequent faults of one kind mask the races of another. */
  static FaultRates draw(Environment environment) {
    return new FaultRates(
        environment.drawElement(List.of(0.0, 0.0, 0.01, 0.1)),
        environment.drawElement(List.of(0.0, 0.005, 0.03, 0.1)),
        environment.drawElement(List.of(0.0, 0.01, 0.05, 0.2)),
        environment.drawElement(List.of(0.0, 0.0, 0.003, 0.02)),
        environment.drawElement(List.of(0.0, 0.02, 0.2)),
        environment.drawElement(List.of(0.0, 0.0, 0.02, 0.3)),
        environment.drawElement(List.of(0.0, 0.0, 0.02)));
  }
}
