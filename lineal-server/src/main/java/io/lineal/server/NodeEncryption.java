package io.lineal.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lineal.config.ClusterConfig;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MasterKeyFile;
import io.lineal.encryption.MasterKeys;
import io.lineal.security.SecurityDirectory;
import io.lineal.security.audit.AuditEvent;
import io.lineal.security.audit.AuditLog;
import io.lineal.status.EncryptionStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a storage node's keyring equal to its master key file. */
final class NodeEncryption implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeEncryption.class);

  /** A script calls a key service, so it runs only this often, and when its file is touched. */
  private static final int POLLS_PER_SCRIPT_RUN = 60;

  /** Not the thread that reloads certificates, because a script can take seconds. */
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("master-key-reload").daemon().factory());

  private final Keyring keyring;
  private final AuditLog auditLog;
  private volatile @Nullable String reloadError;
  private @Nullable FileTime scriptTime;
  private long pollCount;
  private String loggedKeys = "";

  NodeEncryption(ClusterConfig config, AuditLog auditLog) throws IOException {
    this.auditLog = auditLog;
    MasterKeyFile file =
        SecurityDirectory.find(config).map(SecurityDirectory::getMasterKeyFile).orElse(null);
    keyring = file == null ? Keyring.createEmpty() : Keyring.load(file);
    if (file != null) {
      logKeys(file);
      var _ = executor.scheduleWithFixedDelay(() -> pollFile(file), 1, 1, SECONDS);
    }
  }

  Keyring getKeyring() {
    return keyring;
  }

  /** Returns null if the node has no master key. */
  @Nullable EncryptionStatus getStatus() {
    MasterKeys keys = keyring.getCurrentKeys();
    long activeKeyId = keyring.getActiveKeyId();
    String problem = reloadError;
    if (problem == null && keys.activeKey() != null && activeKeyId == MasterKey.NO_KEY_ID) {
      problem = "encryption needs the current format level; run 'lineal upgrade finalize'";
    }
    List<String> ids = keys.keys().stream().map(MasterKey::toString).toList();
    return ids.isEmpty() && problem == null
        ? null
        : new EncryptionStatus(MasterKey.formatId(activeKeyId), ids, problem);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void pollFile(MasterKeyFile file) {
    try {
      FileTime previousTime = scriptTime;
      scriptTime = file.isScript() ? Files.getLastModifiedTime(file.path()) : null;
      if (scriptTime == null
          || !scriptTime.equals(previousTime)
          || ++pollCount % POLLS_PER_SCRIPT_RUN == 0) {
        keyring.reload();
        reloadError = null;
        logKeys(file);
      }
    } catch (IOException | RuntimeException e) {
      String error = Objects.toString(e.getMessage(), e.toString());
      if (!error.equals(reloadError)) {
        LOG.error("Keeping the previous master keys: {}", error);
      }
      reloadError = error;
    }
  }

  private void logKeys(MasterKeyFile file) {
    MasterKeys keys = keyring.getCurrentKeys();
    String description =
        keys.keys().isEmpty()
            ? "Data is not encrypted, because " + file + " does not exist"
            : "Master keys: %s; active: %s"
                .formatted(keys.keys(), MasterKey.formatId(keys.getActiveKeyId()));
    if (!description.equals(loggedKeys)) {
      LOG.info("{}", description);
      auditLog.addEvent(AuditEvent.forChange("load_master_keys", description));
      loggedKeys = description;
    }
  }
}
