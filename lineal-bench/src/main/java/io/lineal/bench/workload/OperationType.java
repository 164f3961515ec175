package io.lineal.bench.workload;

import java.util.Locale;

/** The keys of a workload's {@code [operations]} table. */
public enum OperationType {
  READ_ANY(false),
  READ_MONOTONIC(false),
  READ_SESSION(false),
  READ_LATEST(false),
  MULTI_READ(false),
  UPDATE(true),
  CONDITIONAL_UPDATE(true),
  REPLACE(true),
  INSERT(true),
  DELETE(true),
  INCREMENT(true);

  private final boolean write;

  OperationType(boolean write) {
    this.write = write;
  }

  public boolean isWrite() {
    return write;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
