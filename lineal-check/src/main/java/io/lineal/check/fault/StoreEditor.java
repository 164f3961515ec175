package io.lineal.check.fault;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import io.lineal.core.format.SlotRange;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.Slots;
import io.lineal.security.SecurityDirectory;
import io.lineal.server.replica.DataDirectory;
import io.lineal.store.OfflineStore;
import io.lineal.store.StoreEngine;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Changes a stopped node's store through the store's own code, so all checksums stay valid. */
public final class StoreEditor {
  private StoreEditor() {}

  /** Stores {@code record}, a {@link io.lineal.protocol.RecordFormat} encoding, as it is. */
  public static void putRecord(ClusterConfig config, StorageNodeConfig node, Key key, byte[] record)
      throws IOException {
    int partition = Slots.getPartition(key.getSlot(), config.partitionCount());
    SlotRange slots = SlotRange.ofPartition(partition, config.partitionCount());
    Optional<SecurityDirectory> security = SecurityDirectory.find(config);
    Keyring keyring =
        security.isEmpty()
            ? Keyring.createEmpty()
            : Keyring.load(security.get().getMasterKeyFile());
    try (DataDirectory directory = DataDirectory.open(config, node);
        StoreEngine engine =
            new StoreEngine(
                directory.getStoreDirectory(),
                Units.MIB,
                config.settings().getMaxFileAge(),
                keyring);
        OfflineStore store = engine.openOffline(partition, slots)) {
      store.putAll(List.of(new ScanPage.Entry(key, record)));
      store.flush();
    }
  }
}
