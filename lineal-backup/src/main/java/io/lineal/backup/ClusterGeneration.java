package io.lineal.backup;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.Admin;
import io.lineal.client.LinealException;
import java.io.IOException;
import java.util.concurrent.CompletionException;

/** Asks a cluster for its {@code restore.generation}, on which all its nodes agree. */
final class ClusterGeneration {
  private ClusterGeneration() {}

  static int fetchGeneration(Admin admin) throws IOException {
    Throwable failure = null;
    for (int node : admin.getNodeIds()) {
      try {
        String status = admin.getNodeStatusAsync(node).join();
        return new ObjectMapper().readTree(status).required("generation").asInt();
      } catch (CompletionException e) {
        failure = LinealException.unwrap(e);
      }
    }
    throw new IOException("no storage node sent its status: " + failure, failure);
  }
}
