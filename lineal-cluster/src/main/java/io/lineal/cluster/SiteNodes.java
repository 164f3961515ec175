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

  void sendCommand(List<String> words) {
    var _ = awaitAnswers(callAllNodes(node -> admin.runCommandAsync(node, words)));
  }

  /** Returns the part of each node's status that {@code type} declares. */
  <T> List<T> fetchStatuses(Class<T> type) throws IOException {
    return fetchStatuses(type, _ -> false);
  }

  /**
   * Does not wait for the timeout of a dead node if the prompt answers satisfy {@code isComplete}.
   */
  <T> List<T> fetchStatuses(Class<T> type, Predicate<List<T>> isComplete) throws IOException {
    List<CompletableFuture<String>> calls = callAllNodes(admin::getNodeStatusAsync);
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .orTimeout(PROMPT_ANSWER_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
    List<T> prompt = awaitStatuses(calls.stream().filter(CompletableFuture::isDone).toList(), type);
    return isComplete.test(prompt) ? prompt : awaitStatuses(calls, type);
  }

  private List<CompletableFuture<String>> callAllNodes(
      IntFunction<CompletableFuture<String>> call) {
    return admin.getNodeIds().stream().map(call::apply).toList();
  }

  private static <T> List<T> awaitStatuses(List<CompletableFuture<String>> calls, Class<T> type)
      throws IOException {
    List<T> statuses = new ArrayList<>();
    for (String json : awaitAnswers(calls)) {
      statuses.add(Json.parse(json.getBytes(UTF_8), type));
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
