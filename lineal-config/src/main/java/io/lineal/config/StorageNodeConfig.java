package io.lineal.config;

import java.nio.file.Path;
import java.util.List;

/**
 * One storage node.
 *
 * @param id the node's index among all storage nodes of the cluster, in configuration order
 */
public record StorageNodeConfig(
    int id,
    int site,
    String name,
    String host,
    int nativePort,
    int httpPort,
    int respPort,
    Path dataDirectory)
    implements NodeConfig {

  public StorageNodeConfig {
    Checks.checkName(name);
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

  @Override
  public List<Address> getAddresses() {
    return List.of(getNativeAddress(), getHttpAddress(), getRespAddress());
  }
}
