package io.lineal.frontend.redis;

import io.lineal.client.ReadOptions;

/** What handshake commands have set on one connection. Confined to its event loop. */
final class ConnectionState {
  /** Every stock client can name its connections, but few can send a command on each of them. */
  private static final String LATEST_NAME_SUFFIX = ":latest";

  private final long id;
  private final ReadOptions defaultReadOptions;
  private String name = "";
  private boolean resp3;
  private boolean readOnly;

  ConnectionState(long id, ReadOptions defaultReadOptions) {
    this.id = id;
    this.defaultReadOptions = defaultReadOptions;
  }

  long getId() {
    return id;
  }

  String getName() {
    return name;
  }

  void setName(String newName) {
    if (!newName.matches("[!-~]{0,256}")) {
      throw new IllegalArgumentException(
          "a client name has at most 256 printable ASCII characters, and no space");
    }
    name = newName;
  }

  boolean isResp3() {
    return resp3;
  }

  void setResp3(boolean enabled) {
    resp3 = enabled;
  }

  void setReadOnly(boolean enabled) {
    readOnly = enabled;
  }

  ReadOptions getReadOptions() {
    if (name.endsWith(LATEST_NAME_SUFFIX)) {
      return ReadOptions.LATEST;
    }
    return readOnly ? ReadOptions.ANY : defaultReadOptions;
  }
}
