package io.lineal.config;

import java.nio.file.Path;
import java.util.List;

/**
 * One storage node.
 *
 * @param id unique in the cluster, and fixed for as long as the node is a member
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

  public static final int MAX_ID = 999_999;

  public StorageNodeConfig {
    Checks.checkName(name);
    Checks.checkRange("id", id, 0, MAX_ID);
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
