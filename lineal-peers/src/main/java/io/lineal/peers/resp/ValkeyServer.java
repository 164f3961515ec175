package io.lineal.peers.resp;

import java.util.List;

/** Valkey, with one thread for each process. */
public final class ValkeyServer implements RespServer {
  @Override
  public List<String> createCommand(Role role) {
    return List.of(
        "valkey-server",
        "--appendonly",
        "yes",
        "--appendfsync",
        role == Role.STANDBY ? "always" : "everysec",
        "--save",
        "",
        "--auto-aof-rewrite-percentage",
        "0",
        "--hash-max-listpack-value",
        "1024",
        "--latency-tracking",
        "no",
        "--repl-diskless-sync-delay",
        "0");
  }

  @Override
  public List<String> getWaitCommand() {
    return List.of("WAITAOF", "0", "1");
  }

  @Override
  public int getReadConnectionCount() {
    return 1;
  }

  @Override
  public boolean hasPartialWrites() {
    return true;
  }
}
