package io.lineal.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.encryption.Keyring;
import io.lineal.security.audit.FileAuditLog;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a node's security files, and reloads them every second until it is closed. */
public final class SecurityLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SecurityLoader.class);

  private interface Reload {
    void run() throws IOException;
  }

  /** Its thread starts with the first task, so a cluster without security has none. */
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("security-reload").daemon().factory());

  private final FileAuditLog auditLog = new FileAuditLog();
  private @Nullable NodeTls tls;

  /** Returns null if the cluster has no security, and else the same object at each call. */
  public @Nullable NodeTls loadTls(ClusterConfig config, NodeConfig node) throws IOException {
    Optional<SecurityDirectory> directory = SecurityDirectory.find(config);
    if (directory.isEmpty()) {
      return null;
    }
    if (tls != null) {
      return tls;
    }
    tls = new NodeTls(directory.get(), node.name(), node.host(), auditLog);
    scheduleReload(tls::reloadFiles);
    scheduleReload(tls::reloadRevocations);
    return tls;
  }

  /** Returns null if the cluster has no security. */
  public @Nullable NodeSecurity loadSecurity(ClusterConfig config, NodeConfig node)
      throws IOException {
    NodeTls nodeTls = loadTls(config, node);
    if (nodeTls == null) {
      return null;
    }
    Authenticator authenticator =
        new Authenticator(SecurityDirectory.find(config).orElseThrow().getIdentityFile(), auditLog);
    scheduleReload(authenticator::reloadIdentities);
    return new NodeSecurity(nodeTls, authenticator, auditLog);
  }

  /** Starts to write the audit log of a secured node, once it has locked its data directory. */
  public void startAuditLog(ClusterConfig config, NodeConfig node, Keyring keyring) {
    if (config.securityDirectory().isPresent()) {
      auditLog.startWriting(
          node.dataDirectory().resolve(FileAuditLog.DIRECTORY_NAME),
          node.name(),
          config.settings().auditStreamBytes(),
          keyring);
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    auditLog.close();
  }

  private void scheduleReload(Reload reload) {
    var _ = executor.scheduleWithFixedDelay(new ReloadTask(reload), 1, 1, SECONDS);
  }

  /** Logs a failure once, however often it repeats. */
  private static final class ReloadTask implements Runnable {
    private final Reload reload;
    private String loggedFailure = "";

    ReloadTask(Reload reload) {
      this.reload = reload;
    }

    @Override
    public void run() {
      try {
        reload.run();
        loggedFailure = "";
      } catch (IOException | RuntimeException e) {
        if (!loggedFailure.equals(e.toString())) {
          loggedFailure = e.toString();
          LOG.error("Keeping the previous content of a security file: {}", loggedFailure);
        }
      }
    }
  }
}
