package io.lineal.tools;

import io.lineal.admin.Json;
import io.lineal.cli.Lineal;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.wan.LinkChange;
import io.lineal.cluster.wan.LinkStatus;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "link", description = "Shows or changes the WAN link between two sites.")
final class ClusterLinkCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterDirectoryOption directory;

  @Parameters(index = "0", paramLabel = "FROM", description = "A site.")
  private String fromSite;

  @Parameters(index = "1", paramLabel = "TO", description = "Another site.")
  private String toSite;

  @Option(
      names = "--delay",
      paramLabel = "DURATION",
      description = "The delay in each direction, which is half of the round trip.")
  private @Nullable Duration delay;

  @Option(
      names = "--bandwidth",
      paramLabel = "SIZE",
      converter = BandwidthConverter.class,
      description = "Bytes per second in each direction, such as 10MB. 0 removes the cap.")
  private @Nullable Long bytesPerSecond;

  @ArgGroup private @Nullable CutOptions cutOptions;

  @Option(names = "--one-way", description = "Changes only the direction from FROM to TO.")
  private boolean oneWay;

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  static final class CutOptions {
    @Option(names = "--cut", required = true, description = "Silently cuts the link.")
    private boolean cut;

    @Option(names = "--heal", required = true, description = "Ends a cut.")
    private boolean heal;

    boolean isCut() {
      return cut && !heal;
    }
  }

  static final class BandwidthConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return Lineal.createConverter(Units::parseSize).convert(text.replaceFirst("/s$", ""));
    }
  }

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = directory.attachCluster();
    ClusterConfig config = cluster.getConfig();
    LinkChange change =
        new LinkChange(
            config.getSite(fromSite).id(),
            config.getSite(toSite).id(),
            delay == null ? null : delay.toNanos() / 1000,
            bytesPerSecond,
            cutOptions == null ? null : cutOptions.isCut());
    Set<Integer> sites = Set.of(change.from(), change.to());
    List<LinkStatus> links =
        cluster
            .getWan()
            .applyChanges(oneWay ? List.of(change) : List.of(change, change.reversed()))
            .stream()
            .filter(link -> sites.contains(link.from()) && sites.contains(link.to()))
            .toList();
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      Json.print(output, Map.of("links", links));
    } else {
      links.forEach(link -> output.println(formatLink(config, link)));
    }
    return ExitCode.OK;
  }

  private static String formatLink(ClusterConfig config, LinkStatus link) {
    return String.format(
        Locale.ROOT,
        "%s -> %s: %s, delay %.1f ms, bandwidth %s, %,d bytes forwarded",
        config.getSite(link.from()).name(),
        config.getSite(link.to()).name(),
        link.cut() ? "cut" : "up",
        link.delayMicros() / 1000.0,
        link.bytesPerSecond() == 0 ? "unlimited" : Units.formatSize(link.bytesPerSecond()) + "/s",
        link.forwardedBytes());
  }
}
