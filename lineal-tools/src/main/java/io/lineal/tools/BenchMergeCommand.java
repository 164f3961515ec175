package io.lineal.tools;

import io.lineal.admin.Json;
import io.lineal.bench.distributed.ShareMerger;
import io.lineal.bench.distributed.ShareResult;
import io.lineal.bench.report.Report;
import io.lineal.bench.report.TextReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "merge",
    description = {
      "Merges the result files of 'bench --share' into one report.",
      "The exit code is 1 if a limit or a check fails."
    })
final class BenchMergeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The result file of each share.")
  private List<Path> resultFiles = new ArrayList<>();

  @Option(names = "--json", description = "Prints the report as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    List<ShareResult> results = new ArrayList<>();
    for (Path file : resultFiles) {
      results.add(ShareResult.read(file));
    }
    Report report = ShareMerger.mergeResults(results);
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      Json.print(output, report);
    } else {
      output.print(TextReport.format(report));
      output.flush();
    }
    return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
