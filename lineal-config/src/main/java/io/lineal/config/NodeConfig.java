package io.lineal.config;

import java.nio.file.Path;
import java.util.List;

/** What storage nodes and queue nodes have in common. */
public sealed interface NodeConfig permits StorageNodeConfig, QueueNodeConfig {
  /** Returns the name, which is unique in the cluster. */
  String name();

  /** Returns the index of the node's site. */
  int site();

  String host();

  Path dataDirectory();

  /** Returns every address on which the node listens. */
  List<Address> getAddresses();
}
