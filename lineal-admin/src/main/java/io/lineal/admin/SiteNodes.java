package io.lineal.admin;

import io.lineal.client.Admin;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.protocol.Status;
import io.lineal.protocol.admin.AdminCommand;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Sends one request to every storage node of a site, and skips the nodes that are down. */
final class SiteNodes {
  private static final long PROMPT_ANSWER_MILLIS = 300;

  private final Admin admin;

  SiteNodes(Admin admin) {
    this.admin = admin;
  }

  void sendCommand(AdminCommand command) {
    var _ = awaitAnswers(callAllNodes(node -> admin.runCommandAsync(node, command)));
  }

  List<NodeStatus> fetchStatuses() throws IOException {
    return fetchStatuses(_ -> false);
  }

  /**
   * Does not wait for the timeout of a dead node if the prompt answers satisfy {@code isComplete}.
   */
  List<NodeStatus> fetchStatuses(Predicate<List<NodeStatus>> isComplete) throws IOException {
    List<CompletableFuture<String>> calls = callAllNodes(admin::getNodeStatusAsync);
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .orTimeout(PROMPT_ANSWER_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
    List<NodeStatus> prompt =
        awaitStatuses(calls.stream().filter(CompletableFuture::isDone).toList());
    return isComplete.test(prompt) ? prompt : awaitStatuses(calls);
  }

  private List<CompletableFuture<String>> callAllNodes(
      IntFunction<CompletableFuture<String>> call) {
    return admin.getNodeIds().stream().map(call::apply).toList();
  }

  private static List<NodeStatus> awaitStatuses(List<CompletableFuture<String>> calls)
      throws IOException {
    List<NodeStatus> statuses = new ArrayList<>();
    for (String json : awaitAnswers(calls)) {
      statuses.add(NodeStatus.parseJson(json));
    }
    return statuses;
  }

  /** Returns the answers of the nodes that are up. A refusal that a retry cannot end is thrown. */
  private static List<String> awaitAnswers(List<CompletableFuture<String>> calls) {
    List<String> answers = new ArrayList<>();
    for (CompletableFuture<String> answer : calls) {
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
