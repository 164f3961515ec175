package io.lineal.config;

import java.nio.file.Path;
import java.util.List;

/** One queue node: a journal of log entries and a ZooKeeper peer. */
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
    String listenHost)
    implements NodeConfig {

  public QueueNodeConfig {
    Checks.checkName(name);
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
        host);
  }

  public Address getBookieAddress() {
    return new Address(host, bookiePort);
  }

  public Address getZookeeperAddress() {
    return new Address(host, zookeeperPort);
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
