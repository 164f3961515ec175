package io.lineal.frontend.redis;

import io.lineal.config.StorageNodeConfig;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One Redis port of a storage node, which clients see as a master of its own. They therefore send
 * each key to the thread that owns it, as native clients do (journal/frontend-read-path.md).
 */
record Endpoint(StorageNodeConfig node, int portIndex) {
  static Stream<Endpoint> listEndpoints(StorageNodeConfig node) {
    return IntStream.range(0, node.respPortCount()).mapToObj(index -> new Endpoint(node, index));
  }

  String getHost() {
    return node.host();
  }

  int getPort() {
    return node.respPort() + portIndex;
  }

  /** Returns a number that is unique in the cluster, and does not depend on the address. */
  int getId() {
    return node.id() * StorageNodeConfig.MAX_RESP_PORT_COUNT + portIndex;
  }
}
