package io.lineal.cli;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.lineal.admin.Json;
import io.lineal.client.AliasTakenException;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that runs against one site through the Java client, and reports in text or JSON. */
abstract class ClientCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  @Spec private CommandSpec spec;
  @Mixin ClusterSelector cluster;

  @Option(names = "--json", description = "Print the result as one JSON document.")
  boolean json;

  private long progressNanos = System.nanoTime();

  /** Returns the exit code. An {@link IllegalArgumentException} is reported as a usage error. */
  abstract int runWith(LinealClient client) throws IOException, InterruptedException;

  /**
   * Adds the token of the command's session, if it has one, to the report of a failed condition.
   */
  void addSessionToken(Map<String, Object> document) {}

  LinealClient connectClient() throws IOException {
    return cluster.connectToSelectedSite();
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    var _ = cluster.readSeeds();
    try (LinealClient client = connectClient()) {
      return runWith(client);
    } catch (LinealException failure) {
      reportFailure(failure);
      return ExitCode.SOFTWARE;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  /** Prints {@code document} with {@code --json}, and {@code lines} without it. */
  final void printResult(Object document, List<String> lines) throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      Json.print(out, document);
    } else {
      lines.forEach(out::println);
    }
    out.flush();
  }

  final void printMessage(String message) {
    PrintWriter err = spec.commandLine().getErr();
    err.println(message);
    err.flush();
  }

  /** Prints {@code message} unless another was printed within the progress interval. */
  final void printProgress(Supplier<String> message) {
    long nowNanos = System.nanoTime();
    if (nowNanos - progressNanos >= PROGRESS_INTERVAL.toNanos()) {
      progressNanos = nowNanos;
      printMessage(message.get());
    }
  }

  /** Escapes control characters, so that stored text cannot forge lines or control a terminal. */
  static String escapeText(String text) {
    return new String(JsonStringEncoder.getInstance().quoteAsString(text));
  }

  private void reportFailure(LinealException failure) throws IOException {
    Map<String, Object> document = new LinkedHashMap<>();
    String message = "lineal: " + failure.getMessage();
    switch (failure) {
      case ConditionFailedException mismatch -> {
        document.put("error", "condition_failed");
        document.put("version", mismatch.getVersion());
        addSessionToken(document);
      }
      case AliasTakenException taken -> {
        document.put("error", "alias_taken");
        document.put("alias", taken.getAlias());
        message += ": " + escapeText(taken.getAlias());
      }
      case RefusedException _ -> document.put("error", "refused");
      case UnknownOutcomeException _ -> document.put("error", "unknown_outcome");
    }
    document.put("message", String.valueOf(failure.getMessage()));
    printResult(document, List.of());
    printMessage(message);
  }
}
