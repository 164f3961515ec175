package io.lineal.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Status;
import io.lineal.protocol.wire.AdminFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.StatusFrame;
import io.lineal.security.AccessException;
import io.lineal.security.Principal;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes and runs one admin command. It blocks, so it is not for a shard. */
record AdminRequest(ClientService service, Principal principal, AdminFrame frame) {
  private static final Logger LOG = LoggerFactory.getLogger(AdminRequest.class);

  Frame computeReply() {
    try {
      principal.getPolicy().checkAdminCommand(frame.words());
      return new StatusFrame(frame.requestId(), service.runAdminCommand(frame.words()));
    } catch (AccessException e) {
      return createRefusal(Status.FORBIDDEN, e);
    } catch (IllegalArgumentException e) {
      return createRefusal(Status.INVALID, e);
    } catch (IOException e) {
      LOG.warn("An admin command failed: {}", e.getMessage());
      return ReplyFrame.createRefusal(frame.requestId(), Status.UNREACHABLE);
    }
  }

  private Frame createRefusal(Status status, RuntimeException cause) {
    return new ReplyFrame(
        frame.requestId(), status, 0, String.valueOf(cause.getMessage()).getBytes(UTF_8));
  }
}
