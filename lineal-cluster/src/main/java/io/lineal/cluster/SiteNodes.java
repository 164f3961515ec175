package io.lineal.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.Admin;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;

/** Sends one request to every storage node of a site, and skips the nodes that are down. */
final class SiteNodes {
  private final Admin admin;

  SiteNodes(Admin admin) {
    this.admin = admin;
  }

  void sendCommand(List<String> words) {
    var _ = callAllNodes(node -> admin.runCommandAsync(node, words));
  }

  /** Returns the part of each node's status that {@code type} declares. */
  <T> List<T> fetchStatuses(Class<T> type) throws IOException {
    List<T> statuses = new ArrayList<>();
    for (String json : callAllNodes(admin::getNodeStatusAsync)) {
      statuses.add(Json.parse(json.getBytes(UTF_8), type));
    }
    return statuses;
  }

  /** Returns the answers of the nodes that are up. A refusal that a retry cannot end is thrown. */
  private List<String> callAllNodes(IntFunction<CompletableFuture<String>> call) {
    List<String> answers = new ArrayList<>();
    for (CompletableFuture<String> answer : admin.getNodeIds().stream().map(call::apply).toList()) {
      try {
        answers.add(answer.join());
      } catch (CompletionException e) {
        if (LinealException.unwrap(e) instanceof RefusedException refusal
            && (refusal.getStatus() == Status.FORBIDDEN || refusal.getStatus() == Status.INVALID)) {
          throw refusal;
        }
      }
    }
    return answers;
  }
}
