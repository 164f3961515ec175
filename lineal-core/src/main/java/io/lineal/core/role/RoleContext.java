package io.lineal.core.role;

import io.lineal.core.catchup.CopyReceiver;
import io.lineal.core.catchup.CopySource;
import io.lineal.core.health.ReplicaHealth;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.RowInstaller;
import io.lineal.core.replication.StatusInbox;
import io.lineal.core.spi.PartitionLog;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What the roles of one replica share.
 *
 * @param isConfirmed is false while the site may have been replaced or rolled back (F11)
 * @param transition closes the current role and starts the given one
 */
public record RoleContext(
    Partition partition,
    PartitionLog log,
    CopySource copySource,
    CopyReceiver copyReceiver,
    RowInstaller rowInstaller,
    Eligibility eligibility,
    ReplicaHealth health,
    StatusInbox statusInbox,
    BooleanSupplier isConfirmed,
    Consumer<Role> transition) {}
