package io.lineal.cli;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.config.ConfigException;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "locate",
    description =
        "Show a key's master site and each replica's version. With --address, one site's.")
final class LocateCommand extends ClientCommand {
  record Copy(long version, boolean present, String masterSite) {}

  /** Either {@code copy} or {@code error} is null. */
  record Replica(
      String site, String node, boolean leader, @Nullable Copy copy, @Nullable String error) {}

  /** {@code newest} is the copy with the highest version, or null if no replica answered. */
  record Report(
      String key, int slot, int partition, @Nullable Copy newest, List<Replica> replicas) {}

  @Mixin private EncodingOption encoding;

  @Parameters(paramLabel = "KEY", description = "The record's key.")
  private String keyText;

  @Override
  int runWith(LinealClient client) throws IOException {
    Key key = encoding.parseKey(keyText);
    int partition = Slots.getPartition(key.getSlot(), client.getAdmin().getPartitionCount());
    List<SiteConfig> sites = cluster.readSites();
    List<Replica> replicas =
        sites.isEmpty() ? readReplicas(client, key, partition) : new ArrayList<>();
    for (SiteConfig site : sites) {
      replicas.addAll(readSite(site, key, partition));
    }
    Copy newest =
        replicas.stream()
            .flatMap(replica -> Stream.ofNullable(replica.copy()))
            .max(Comparator.comparingLong(Copy::version))
            .orElse(null);

    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%s  slot %d  partition %d  %s",
            escapeText(keyText),
            key.getSlot(),
            partition,
            newest == null ? "no replica answered" : formatCopy(newest)));
    replicas.forEach(replica -> lines.add(formatReplica(replica)));
    printResult(new Report(keyText, key.getSlot(), partition, newest, replicas), lines);
    return newest == null ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private List<Replica> readSite(SiteConfig site, Key key, int partition) throws IOException {
    try (LinealClient client = cluster.connectToSite(site)) {
      return readReplicas(client, key, partition);
    } catch (RefusedException | ConfigException e) {
      return List.of(new Replica(site.name(), "*", false, null, e.getMessage()));
    }
  }

  private static List<Replica> readReplicas(LinealClient client, Key key, int partition) {
    Admin admin = client.getAdmin();
    List<String> siteNames = client.getSiteNames();
    List<Replica> replicas = new ArrayList<>();
    for (int node : admin.getReplicas(partition)) {
      Copy copy = null;
      String error = null;
      try {
        VersionedRecord record = admin.getFromNodeAsync(node, key).join();
        copy =
            new Copy(
                record.getVersion(),
                record.isPresent(),
                SiteNames.getName(siteNames, record.getMasterSite()));
      } catch (CompletionException e) {
        error = LinealException.unwrap(e).getMessage();
      }
      replicas.add(
          new Replica(
              siteNames.get(client.getSite()),
              admin.getNodeName(node),
              admin.getLeader(partition) == node,
              copy,
              error));
    }
    return replicas;
  }

  private static String formatReplica(Replica replica) {
    Copy copy = replica.copy();
    return "  %-14s %-24s %-8s %s"
        .formatted(
            replica.site(),
            replica.node(),
            replica.leader() ? "leader" : "",
            copy == null ? replica.error() : formatCopy(copy));
  }

  private static String formatCopy(Copy copy) {
    return "version "
        + copy.version()
        + "  master "
        + copy.masterSite()
        + (copy.present() ? "" : "  absent");
  }
}
