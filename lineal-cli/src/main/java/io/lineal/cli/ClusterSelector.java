package io.lineal.cli;

import io.lineal.admin.ClientCredentials;
import io.lineal.admin.LocalClusterFiles;
import io.lineal.client.LinealClient;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.SiteNames;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that choose the cluster and the site to which a record command connects. */
final class ClusterSelector {
  private static final Duration MIN_CONNECT_TIMEOUT = Duration.ofSeconds(5);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "The directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The configuration file of a cluster.")
  private @Nullable Path configFile;

  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "With --directory or --config: the site to connect to. Default: the first.")
  private @Nullable String siteName;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The native addresses of storage nodes of one site.")
  private @Nullable List<Address> addresses;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2s",
      description = "The timeout of each request, at most 10s. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The CAs to trust for TLS. Default: those of --directory or --config.")
  private @Nullable Path caFile;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "A file with a service identity's token. Default: the variable LINEAL_TOKEN, or else a local cluster's admin token.")
  private @Nullable Path tokenFile;

  /** Returns the seed addresses of the selected site. */
  List<Address> readSeeds() throws IOException {
    if (Stream.of(directory != null, configFile != null, addresses != null)
            .filter(given -> given)
            .count()
        != 1) {
      throw new ParameterException(
          spec.commandLine(), "Specify exactly one of --directory, --config and --address");
    }
    if (addresses != null) {
      if (siteName != null) {
        throw new ParameterException(spec.commandLine(), "--site cannot be used with --address");
      }
      return addresses;
    }
    return getSeeds(siteName == null ? readSites().getFirst() : getNamedSite(siteName));
  }

  /** Returns the sites that {@code --site} lists, for a command that connects to the other ones. */
  List<String> readSiteNames() throws IOException {
    if (siteName == null || addresses != null || (directory == null) == (configFile == null)) {
      throw new ParameterException(
          spec.commandLine(), "Specify --site, and either --directory or --config");
    }
    List<String> names = readConfig().orElseThrow().getSiteNames();
    return Stream.of(siteName.split(",", -1))
        .map(name -> names.get(SiteNames.findSite(names, name.strip())))
        .toList();
  }

  /** Returns false if the options leave the site to the default. */
  boolean namesSite() {
    return siteName != null || addresses != null;
  }

  /** Returns all sites of the cluster, or none if it was selected by address. */
  List<SiteConfig> readSites() throws IOException {
    return readConfig().map(ClusterConfig::sites).orElse(List.of());
  }

  /** Returns all sites, for a command that cannot be limited to one. */
  List<SiteConfig> readAllSites() throws IOException {
    if (siteName != null || addresses != null || (directory == null) == (configFile == null)) {
      throw new ParameterException(
          spec.commandLine(),
          "Specify either --directory or --config, and neither --site nor --address");
    }
    return readSites();
  }

  /** Returns the site that a command acts on, if that command connects to every site. */
  String getRequiredSiteName() {
    if (siteName == null || addresses != null || (directory == null) == (configFile == null)) {
      throw new ParameterException(
          spec.commandLine(), "Specify --site, and either --directory or --config");
    }
    return siteName;
  }

  Optional<LocalClusterEditor> attachLocalCluster() throws IOException {
    if (directory == null) {
      return Optional.empty();
    }
    ToolProvider tools =
        ToolProvider.findProvider()
            .orElseThrow(
                () ->
                    new ParameterException(
                        spec.commandLine(),
                        ToolProvider.describeAbsence("Changing the nodes of a local cluster")));
    return Optional.of(tools.attachLocalCluster(directory));
  }

  Optional<ClusterConfig> readConfig() throws IOException {
    return directory != null
        ? Optional.of(LocalClusterFiles.readConfig(directory))
        : Optional.ofNullable(configFile).map(ClusterConfig::read);
  }

  /** Connects to the site that the options select. */
  LinealClient connectToSelectedSite() throws IOException {
    List<Address> seeds = readSeeds();
    return siteName == null ? connect(seeds) : connectToSite(getNamedSite(siteName));
  }

  private SiteConfig getNamedSite(String name) throws IOException {
    ClusterConfig config = readConfig().orElseThrow();
    return config.getSite(SiteNames.findSite(config.getSiteNames(), name));
  }

  private LinealClient connect(List<Address> seeds) throws IOException {
    return ClientCredentials.createBuilder(
            readConfig().flatMap(SecurityDirectory::find), caFile, tokenFile)
        .seeds(seeds.stream().map(Address::toString).toList())
        .timeout(timeout)
        // A starved process can take seconds to load the classes of its first connection.
        .connectTimeout(
            Collections.max(List.of(timeout.multipliedBy(5).dividedBy(2), MIN_CONNECT_TIMEOUT)))
        .connect();
  }

  /** Throws {@link ConfigException} if another site answers at the addresses of {@code site}. */
  LinealClient connectToSite(SiteConfig site) throws IOException {
    LinealClient client = connect(getSeeds(site));
    String actualName = client.getSiteName(client.getSite());
    if (!actualName.equalsIgnoreCase(site.name())) {
      client.close();
      throw new ConfigException(
          "the configured addresses of %s are those of %s".formatted(site.name(), actualName));
    }
    return client;
  }

  private static List<Address> getSeeds(SiteConfig site) {
    return site.storageNodes().stream().map(StorageNodeConfig::getNativeAddress).toList();
  }
}
