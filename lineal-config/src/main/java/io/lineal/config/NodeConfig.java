package io.lineal.config;

import java.nio.file.Path;
import java.util.List;

/** What storage nodes and queue nodes have in common. */
public sealed interface NodeConfig permits StorageNodeConfig, QueueNodeConfig {
  /** Returns the name, which is unique in the cluster. */
  String name();

  /** Returns the ID of the node's site. */
  int site();

  /** Returns the host at which other nodes and clients reach the node. */
  String host();

  /** Returns the host that the node binds its ports to. */
  String listenHost();

  Path dataDirectory();

  /** Returns every address at which the node is reached. */
  List<Address> getAddresses();

  /** Returns {@link #getAddresses}, and those of which other nodes do not know. */
  default List<Address> getAllAddresses() {
    return getAddresses();
  }

  /** Returns the address that the node binds for {@code advertised}, one of its own. */
  default Address getListenAddress(Address advertised) {
    return new Address(listenHost(), advertised.port());
  }

  default List<Address> getListenAddresses() {
    return getAllAddresses().stream().map(this::getListenAddress).toList();
  }
}
