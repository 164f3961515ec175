package io.lineal.server.client;

import io.lineal.config.ConsistencyRules;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordTooLargeException;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.security.AccessException;
import io.lineal.security.AccessPolicy;
import io.lineal.security.Principal;
import io.lineal.security.RateMeter;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Validates and authorizes the reads and writes of one identity, and applies its rules to them. */
final class RecordRequests {
  private final ClientService service;
  private final ConsistencyRules clusterRules;
  private final BiConsumer<Request, Responder> submitter;
  private final AtomicLong waitingNameBytes = new AtomicLong();

  /** Null if nothing is restricted, so that requests then pay for no check. */
  private final @Nullable RequestAuthorizer authorizer;

  /** {@code submitter} passes an accepted request to its replica. */
  RecordRequests(
      ClientService service, Principal principal, BiConsumer<Request, Responder> submitter) {
    this.service = service;
    this.clusterRules = service.getConsistency();
    this.submitter = submitter;
    this.authorizer =
        principal instanceof Principal.Fixed ? null : new RequestAuthorizer(principal);
  }

  void handleRead(ReadFrame read, long nowNanos, Responder target) {
    ReadRequest request;
    Responder responder = target;
    ConsistencyRules rules = clusterRules;
    try {
      request = RequestValidator.validateRead(read.request(), nowNanos);
      if (authorizer != null) {
        AccessPolicy policy = authorizer.principal().getPolicy();
        policy.checkRead(request.key());
        if (!admitOrRefuse(policy.getReadMeter(), request.requestId(), nowNanos, target)) {
          return;
        }
        responder = RequestAuthorizer.filterReply(policy, target);
        rules = policy.getConsistency(clusterRules);
      }
    } catch (IllegalArgumentException | AccessException e) {
      sendRefusal(Refusals.createForException(read.request().requestId(), e), target);
      return;
    }
    request = request.withLevel(selectLevel(rules, read.mode(), request.level()));
    if (statesLevel(read.mode(), read.request().level(), request.level())) {
      responder = addLevelToReply(request.level(), responder);
    }
    List<byte[]> fieldNames = read.fieldNames();
    Responder selector =
        fieldNames == null
            ? responder
            : FieldSelector.tryCreate(fieldNames, responder, waitingNameBytes);
    if (selector == null) {
      sendRefusal(
          ReplyFrame.createOverloaded(request.requestId(), OverloadCause.REQUEST_MEMORY), target);
    } else {
      submitter.accept(
          request,
          selector.equals(target) ? target : new ClientResponder(selector, target.getClient()));
    }
  }

  /**
   * Does to {@code read} what {@link #handleRead} does before it submits one, and returns true. If
   * the read must be refused or its identity is restricted or audited, returns false and changes
   * nothing.
   */
  boolean tryAdmitRead(MutableRead read, ReadFrame.Mode mode, long nowNanos) {
    ConsistencyRules rules = clusterRules;
    if (read.getMinVersion() < 0) {
      return false;
    }
    if (authorizer != null) {
      AccessPolicy policy = findUnrestrictedPolicy(authorizer);
      if (policy == null || !policy.getReadMeter().hasCapacity(nowNanos)) {
        return false;
      }
      policy.getReadMeter().chargeRequests(1, nowNanos);
      rules = policy.getConsistency(clusterRules);
    }
    read.setHeader(
        read.getRequestId(),
        RequestValidator.limitDeadline(read.getDeadlineNanos(), nowNanos),
        selectLevel(rules, mode, read.getLevel()),
        read.getMinVersion());
    return true;
  }

  /** Returns the identity's policy, or null unless its reads need no check. */
  private static @Nullable AccessPolicy findUnrestrictedPolicy(RequestAuthorizer identity) {
    try {
      AccessPolicy policy = identity.principal().getPolicy();
      return policy.isReadUnchecked() ? policy : null;
    } catch (AccessException _) {
      return null;
    }
  }

  private static ReadLevel selectLevel(
      ConsistencyRules rules, ReadFrame.Mode mode, ReadLevel namedLevel) {
    return mode == ReadFrame.Mode.REPLICA
        ? namedLevel
        : rules.selectReadLevel(mode == ReadFrame.Mode.NAMED ? namedLevel : null);
  }

  /** Returns true if the reply to a read must state {@code selectedLevel}. */
  static boolean statesLevel(ReadFrame.Mode mode, ReadLevel namedLevel, ReadLevel selectedLevel) {
    return mode == ReadFrame.Mode.DEFAULT || selectedLevel != namedLevel;
  }

  /** Returns what passes a reply to {@code target}, with the level that this node selected. */
  private static Responder addLevelToReply(ReadLevel level, Responder target) {
    return (requestId, status, affectedCount, record, recordLength) ->
        target.respond(
            requestId,
            status,
            status == Status.OK ? ReplyFrame.encodeLevel(level) : affectedCount,
            record,
            recordLength);
  }

  void handleWrite(WriteRequest write, long nowNanos, Responder target) {
    WriteRequest request;
    try {
      AccessPolicy policy =
          authorizer == null ? AccessPolicy.UNRESTRICTED : authorizer.principal().getPolicy();
      int selectedCount = policy.getConsistency(clusterRules).selectSiteCount(write.siteCount());
      request =
          RequestValidator.validateWrite(
              write.withSiteCount(selectedCount), service.getTopology().siteNames(), nowNanos);
      policy.checkWrite(request);
      if (request.stamp() != null) {
        request = request.withWriteId(policy.scopeWriteId(request.writeId()));
      }
      if (authorizer != null
          && !admitOrRefuse(policy.getWriteMeter(), request.requestId(), nowNanos, target)) {
        return;
      }
    } catch (RecordTooLargeException e) {
      sendRefusal(ReplyFrame.createRefusal(write.requestId(), Status.TOO_LARGE), target);
      return;
    } catch (IllegalArgumentException | AccessException e) {
      sendRefusal(Refusals.createForException(write.requestId(), e), target);
      return;
    }
    submitter.accept(request, target);
  }

  private static boolean admitOrRefuse(
      RateMeter meter, long requestId, long nowNanos, Responder target) {
    boolean admitted = meter.tryAdmitRequest(nowNanos);
    if (!admitted) {
      sendRefusal(Refusals.createForRateLimit(requestId, meter), target);
    }
    return admitted;
  }

  /** Keeps the client of a request whose reply is filtered. */
  private record ClientResponder(Responder target, Object client) implements Responder {
    @Override
    public void respond(
        long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
      target.respond(requestId, status, affectedCount, record, recordLength);
    }

    @Override
    public Object getClient() {
      return client;
    }
  }

  private static void sendRefusal(ReplyFrame refusal, Responder target) {
    target.respond(
        refusal.requestId(), refusal.status(), 0, refusal.record(), refusal.record().length);
  }
}
