package io.lineal.server.client;

import io.lineal.protocol.Status;
import io.lineal.protocol.admin.AdminCommand;
import io.lineal.protocol.wire.AdminFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.StatusFrame;
import io.lineal.security.AccessException;
import io.lineal.security.Principal;
import io.lineal.server.net.Shard;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection's status requests and admin commands, which are computed off its shard. */
final class ControlRequests {
  private static final Logger LOG = LoggerFactory.getLogger(ControlRequests.class);
  private static final int MAX_PENDING_COUNT = 16;

  private final Shard shard;
  private final ClientService service;
  private final Principal principal;
  private final Consumer<Frame> sender;
  private int pendingCount;

  ControlRequests(Shard shard, ClientService service, Principal principal, Consumer<Frame> sender) {
    this.shard = shard;
    this.service = service;
    this.principal = principal;
    this.sender = sender;
  }

  void handleStatusRequest(long requestId) {
    try {
      var _ = principal.getPolicy(); // Any valid identity may read a node's status.
    } catch (AccessException e) {
      sender.accept(Refusals.createForException(requestId, e));
      return;
    }
    startRequest(
        requestId,
        () -> service.collectStatusJson().thenApply(json -> new StatusFrame(requestId, json)));
  }

  void handleAdminCommand(AdminFrame command) {
    startRequest(
        command.requestId(),
        () -> CompletableFuture.supplyAsync(() -> runCommand(command), Thread::startVirtualThread));
  }

  private void startRequest(long requestId, Supplier<CompletableFuture<Frame>> request) {
    Frame refusal = ReplyFrame.createRefusal(requestId, Status.OVERLOADED);
    if (pendingCount == MAX_PENDING_COUNT) {
      sender.accept(refusal);
      return;
    }
    pendingCount++;
    var _ =
        request
            .get()
            .whenCompleteAsync(
                (reply, failure) -> {
                  pendingCount--;
                  sender.accept(failure == null ? reply : refusal);
                },
                shard::executeUnlessShutDown);
  }

  private Frame runCommand(AdminFrame command) {
    try {
      if (DiagnosisCommands.isCommand(command.words())) {
        String result =
            service.getDiagnosisCommands().runCommand(command.words(), principal.getPolicy());
        return new StatusFrame(command.requestId(), result);
      }
      principal.getPolicy().checkAdminCommand(command.words());
      return new StatusFrame(
          command.requestId(), service.runAdminCommand(AdminCommand.parse(command.words())));
    } catch (IllegalArgumentException | AccessException e) {
      return Refusals.createForException(command.requestId(), e);
    } catch (IOException | RuntimeException e) {
      LOG.warn("An admin command failed: {}", e.toString());
      return ReplyFrame.createRefusal(command.requestId(), Status.UNREACHABLE);
    }
  }
}
