package io.lineal.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.protocol.Limits;
import io.lineal.status.KeyText;
import io.lineal.status.StatusJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** A command that prints one report of type {@code R} for each storage node of a site. */
abstract class DiagnosisCommand<R> extends ClientCommand {
  /** Either {@code report} or {@code error} is null. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record NodeAnswer(
      String node, String site, @JsonUnwrapped @Nullable Object report, @Nullable String error) {}

  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "20",
      description = "The most entries of each node, up to 200. Default: ${DEFAULT-VALUE}.")
  int limit;

  private final Class<R> reportType;

  DiagnosisCommand(Class<R> reportType) {
    this.reportType = reportType;
  }

  abstract List<String> createCommandWords();

  abstract List<String> formatReport(String nodeName, R report);

  /** The exit code is 1 if a node did not answer. */
  @Override
  final int runWith(LinealClient client) throws IOException {
    Limits.checkRange("--limit", limit, 1, RequestDiagnostics.MAX_LIMIT);
    Admin admin = client.getAdmin();
    String siteName = client.getSiteNames().get(client.getSite());
    Map<String, CompletableFuture<String>> replies = new LinkedHashMap<>();
    for (int node : admin.getNodeIds()) {
      replies.put(admin.getNodeName(node), admin.runCommandAsync(node, createCommandWords()));
    }
    List<NodeAnswer> answers = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    for (Map.Entry<String, CompletableFuture<String>> reply : replies.entrySet()) {
      try {
        R report = StatusJson.parse(reply.getValue().join(), reportType);
        answers.add(new NodeAnswer(reply.getKey(), siteName, report, null));
        lines.addAll(formatReport(reply.getKey(), report));
      } catch (CompletionException e) {
        String error = String.valueOf(LinealException.unwrap(e).getMessage());
        answers.add(new NodeAnswer(reply.getKey(), siteName, null, error));
        printMessage("lineal: " + reply.getKey() + ": " + error);
      }
    }
    printResult(Map.of("nodes", answers), lines);
    return answers.stream().allMatch(answer -> answer.error() == null)
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }

  static String formatKey(KeyText key) {
    return key.key() == null ? key.keyBase64() + "  base64" : escapeText(key.key());
  }
}
