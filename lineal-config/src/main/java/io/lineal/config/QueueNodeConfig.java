package io.lineal.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One queue node: a journal of log entries and a ZooKeeper peer.
 *
 * @param httpPort for health probes and metrics, or {@link StorageNodeConfig#NO_PORT}
 * @param group the nodes of a site with the same value store the logs of the same partitions
 */
public record QueueNodeConfig(
    int site,
    String name,
    String host,
    int bookiePort,
    int zookeeperPort,
    int quorumPort,
    int electionPort,
    int repairPort,
    Path dataDirectory,
    String listenHost,
    int httpPort,
    int group)
    implements NodeConfig {
  public static final int DEFAULT_GROUP = 1;
  public static final int MAX_GROUP = 64;

  public QueueNodeConfig {
    Checks.checkName(name);
    Checks.checkRange("the group of node " + name, group, 1, MAX_GROUP);
  }

  /** Creates a node that listens on {@code host}. */
  public QueueNodeConfig(
      int site,
      String name,
      String host,
      int bookiePort,
      int zookeeperPort,
      int quorumPort,
      int electionPort,
      int repairPort,
      Path dataDirectory) {
    this(
        site,
        name,
        host,
        bookiePort,
        zookeeperPort,
        quorumPort,
        electionPort,
        repairPort,
        dataDirectory,
        host,
        StorageNodeConfig.NO_PORT,
        DEFAULT_GROUP);
  }

  public QueueNodeConfig withGroup(int value) {
    return new QueueNodeConfig(
        site,
        name,
        host,
        bookiePort,
        zookeeperPort,
        quorumPort,
        electionPort,
        repairPort,
        dataDirectory,
        listenHost,
        httpPort,
        value);
  }

  public Address getBookieAddress() {
    return new Address(host, bookiePort);
  }

  public Address getZookeeperAddress() {
    return new Address(host, zookeeperPort);
  }

  public Optional<Address> findHttpAddress() {
    return httpPort == StorageNodeConfig.NO_PORT
        ? Optional.empty()
        : Optional.of(new Address(host, httpPort));
  }

  @Override
  public List<Address> getAllAddresses() {
    return Stream.concat(getAddresses().stream(), findHttpAddress().stream()).toList();
  }

  @Override
  public List<Address> getAddresses() {
    return List.of(
        getBookieAddress(),
        getZookeeperAddress(),
        new Address(host, quorumPort),
        new Address(host, electionPort),
        new Address(host, repairPort));
  }
}
