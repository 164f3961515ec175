package io.lineal.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One storage node.
 *
 * @param id unique in the cluster, and fixed for as long as the node is a member
 * @param respPortCount the number of consecutive Redis ports from {@code respPort}
 * @param standaloneRespPort the Redis port that forwards every key, or {@link #NO_PORT}. Like
 *     {@code listenHost}, it is not part of the placement
 * @param threadCount its shard threads, or {@link #DEFAULT_THREAD_COUNT}. Nor is this part of the
 *     placement, so read it with {@link ClusterConfig#getThreadCount}
 */
public record StorageNodeConfig(
    int id,
    int site,
    String name,
    String host,
    int nativePort,
    int httpPort,
    int respPort,
    int respPortCount,
    Path dataDirectory,
    String listenHost,
    int standaloneRespPort,
    int threadCount)
    implements NodeConfig {

  public static final int NO_PORT = 0;

  /** Stands for {@code storage.threads}. */
  public static final int DEFAULT_THREAD_COUNT = 0;

  public static final int MAX_ID = 999_999;
  public static final int MAX_RESP_PORT_COUNT = Settings.MAX_THREADS;

  // One port for each storage thread saves about a third of the CPU of a Redis read. It is off
  // because firewalls must admit those ports; turn it on if Redis clients carry much of the load.
  // See journal/frontend-read-path.md.
  public static final int DEFAULT_RESP_PORT_COUNT = 1;

  public StorageNodeConfig {
    Checks.checkName(name);
    Checks.checkRange("id", id, 0, MAX_ID);
    Checks.checkRange("resp_port_count", respPortCount, 1, MAX_RESP_PORT_COUNT);
  }

  public StorageNodeConfig(
      int id,
      int site,
      String name,
      String host,
      int nativePort,
      int httpPort,
      int respPort,
      Path dataDirectory) {
    this(
        id,
        site,
        name,
        host,
        nativePort,
        httpPort,
        respPort,
        DEFAULT_RESP_PORT_COUNT,
        dataDirectory);
  }

  /** Creates a node that listens on {@code host}. */
  public StorageNodeConfig(
      int id,
      int site,
      String name,
      String host,
      int nativePort,
      int httpPort,
      int respPort,
      int respPortCount,
      Path dataDirectory) {
    this(
        id,
        site,
        name,
        host,
        nativePort,
        httpPort,
        respPort,
        respPortCount,
        dataDirectory,
        host,
        NO_PORT,
        DEFAULT_THREAD_COUNT);
  }

  public Address getNativeAddress() {
    return new Address(host, nativePort);
  }

  public Address getHttpAddress() {
    return new Address(host, httpPort);
  }

  public Address getRespAddress() {
    return new Address(host, respPort);
  }

  public List<Address> getRespAddresses() {
    return IntStream.range(0, respPortCount)
        .mapToObj(index -> new Address(host, respPort + index))
        .toList();
  }

  public Optional<Address> findStandaloneRespAddress() {
    return standaloneRespPort == NO_PORT
        ? Optional.empty()
        : Optional.of(new Address(host, standaloneRespPort));
  }

  @Override
  public List<Address> getAllAddresses() {
    return Stream.concat(getAddresses().stream(), findStandaloneRespAddress().stream()).toList();
  }

  /** Returns the index of the Redis port that the storage thread {@code shard} serves. */
  public int getRespPortIndex(int shard) {
    return shard % respPortCount;
  }

  @Override
  public List<Address> getAddresses() {
    return Stream.concat(
            Stream.of(getNativeAddress(), getHttpAddress()), getRespAddresses().stream())
        .toList();
  }
}
