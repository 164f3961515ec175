package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.check.history.Response.Outcome;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The Java client.
 *
 * @param node the node that {@code REPLICA} reads address, or null
 */
record JavaEndpoint(LinealClient client, Call.Protocol protocol, @Nullable StorageNodeConfig node)
    implements Endpoint {
  @Override
  public Response sendRequest(long callId, Request request, Cookie cookie) {
    Session session =
        cookie.token == null ? client.createSession() : client.restoreSession(cookie.token);
    try {
      if (request.isRead()) {
        return convertRecord(readRecord(session, request));
      }
      WriteResult result = session.write(request.key(), createWrite(callId, request));
      return Response.createForWrite(
          result.changed() ? Outcome.OK : Outcome.UNCHANGED, result.version(), result.masterSite());
    } catch (ConditionFailedException e) {
      return Response.createForWrite(Outcome.CONDITION_FAILED, e.getVersion(), e.getMasterSite());
    } catch (RefusedException e) {
      if (e.getStatus() == Status.FORBIDDEN) {
        throw new AccessDeniedException(e.toString());
      }
      return Response.createFailure(Outcome.REFUSED, e.getStatus().name());
    } catch (UnknownOutcomeException e) {
      return Response.createFailure(Outcome.UNKNOWN, "");
    } finally {
      cookie.token = session.getToken().encode();
    }
  }

  @Override
  public Call.Protocol getProtocol() {
    return protocol;
  }

  @Override
  public int getSite() {
    return client.getSite();
  }

  @Override
  public String getNode() {
    return node == null ? "" : node.name();
  }

  static Response convertRecord(VersionedRecord record) {
    return Response.createForRead(
        record.getVersion(), record.getMasterSite(), FieldValues.parseValues(record.toMap()));
  }

  private VersionedRecord readRecord(Session session, Request request) {
    if (node != null) {
      try {
        return client.getAdmin().getFromNodeAsync(node.id(), Key.of(request.key())).join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RefusedException refusal ? refusal : e;
      }
    }
    ReadOptions options =
        switch (request.level()) {
          case ANY, REPLICA, AUDIT -> ReadOptions.ANY;
          case MONOTONIC -> ReadOptions.MONOTONIC;
          case LATEST -> ReadOptions.LATEST;
        };
    return session.get(request.key(), options.withMinVersion(request.minVersion()));
  }

  private static Write createWrite(long callId, Request request) {
    Map<String, String> values = FieldValues.createValues(callId, request.setFields());
    Write write =
        switch (request.operation()) {
          case UPDATE -> Write.update(values, request.removedFields());
          case REPLACE -> Write.replace(values);
          case DELETE -> Write.delete();
          case MOVE -> Write.move(request.targetSite());
          case READ -> throw new IllegalArgumentException("request is a read");
        };
    return addCondition(write, request.condition()).withSiteCount(request.siteCount());
  }

  private static Write addCondition(Write write, long condition) {
    if (condition == Request.IF_ABSENT) {
      return write.ifAbsent();
    }
    if (condition == Request.IF_PRESENT) {
      return write.ifPresent();
    }
    return condition == Request.UNCONDITIONAL ? write : write.ifVersion(condition);
  }
}
