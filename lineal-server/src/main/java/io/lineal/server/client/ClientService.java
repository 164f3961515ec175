package io.lineal.server.client;

import io.lineal.config.ConsistencyRules;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.protocol.admin.AdminCommand;
import io.lineal.protocol.wire.Topology;
import io.lineal.server.alias.AliasService;
import io.lineal.server.replica.ReplicaRunner;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a client connection needs from its node. Thread-safe. */
public interface ClientService {
  /**
   * Returns this node's running replica of the partition that holds {@code slot}, if it has one.
   */
  @Nullable ReplicaRunner findReplica(int slot);

  Topology getTopology();

  AliasService getAliasService();

  /** Returns the cluster's rules, which those of an identity override. */
  ConsistencyRules getConsistency();

  CompletableFuture<String> collectStatusJson();

  RequestDiagnostics getRequestDiagnostics();

  DiagnosisCommands getDiagnosisCommands();

  /**
   * Returns the result of an admin command as JSON. Blocks.
   *
   * @throws IllegalArgumentException to refuse the command
   * @throws IOException if the outcome is unknown, and the caller should repeat the command
   */
  String runAdminCommand(AdminCommand command) throws IOException;
}
