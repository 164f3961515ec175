package io.lineal.check.fault;

import io.lineal.cluster.fault.Concurrently;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MasterKeyFile;
import io.lineal.encryption.MasterKeys;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fails nodes while their data is under several master keys. */
final class KeyRotationScenario {
  private KeyRotationScenario() {}

  static void runRound(CheckContext context) throws IOException, InterruptedException {
    List<Concurrently.Step> faults =
        List.of(
            () -> NodeScenarios.killLeader(context),
            () -> NodeScenarios.freezeLeader(context),
            () -> NodeScenarios.killCluster(context),
            () -> NodeScenarios.wipeDisks(context),
            () -> NodeScenarios.rollBackDisks(context));
    int plaintextIndex = context.random.nextInt(faults.size() - 1);
    for (int index = 0; index < faults.size(); index++) {
      activateKey(context, index == plaintextIndex ? null : MasterKey.generate());
      // Nodes read the file once a second, so some have the new key and others do not.
      Thread.sleep(context.drawDuration(0, 2000));
      faults.get(index).run();
      context.waitUntilReady();
    }
  }

  /** A null {@code key} turns encryption off. */
  private static void activateKey(CheckContext context, @Nullable MasterKey key)
      throws IOException {
    MasterKeyFile file = SecurityDirectory.find(context.config).orElseThrow().getMasterKeyFile();
    MasterKeys keys = file.readKeys().withKeys(key == null ? List.of() : List.of(key));
    try (SecurityAdmin admin = new SecurityAdmin(context.config)) {
      admin.writeMasterKeys(file, new MasterKeys(keys.keys(), key), "activated master key " + key);
    }
  }
}
