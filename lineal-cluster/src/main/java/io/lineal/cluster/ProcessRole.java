package io.lineal.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import io.lineal.config.NodeConfig;
import io.lineal.config.StorageNodeConfig;
import java.util.Locale;

/** The kind of a process of a local cluster. */
public enum ProcessRole {
  STORAGE,
  QUEUE,
  PROXY;

  static ProcessRole of(NodeConfig node) {
    return node instanceof StorageNodeConfig ? STORAGE : QUEUE;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
