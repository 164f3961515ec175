package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.check.history.Response.Outcome;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.ReadResult;
import io.lineal.client.RecordOperations;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The Java client.
 *
 * @param node the node that {@code REPLICA} reads address, or null
 */
record JavaEndpoint(LinealClient client, Call.Protocol protocol, @Nullable StorageNodeConfig node)
    implements BatchEndpoint.MultiReader {
  @Override
  public Response sendRequest(long callId, Request request, Cookie cookie) {
    Session session = restoreSession(cookie);
    Response response = awaitResponse(startRequest(session, callId, request));
    cookie.token = session.getToken().encode();
    return response;
  }

  /** The reads bypass the session, whose token the earlier writes may change at any moment. */
  @Override
  public List<Response> sendPipeline(long firstCallId, List<Request> requests) {
    Session session = client.createSession();
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (Request request : requests) {
      responses.add(
          startRequest(
              request.isRead() ? client : session, firstCallId + responses.size(), request));
    }
    return responses.stream().map(JavaEndpoint::awaitResponse).toList();
  }

  @Override
  public List<Response> sendMultiRead(List<String> keys, Request.Level level, Cookie cookie) {
    Session session = restoreSession(cookie);
    List<ReadResult> results =
        session.getAll(keys.stream().map(Key::of).toList(), convertLevel(level));
    cookie.token = session.getToken().encode();
    return results.stream()
        .map(
            result ->
                result.failure() == null
                    ? convertRecord(result.getOrThrow())
                    : convertFailure(result.failure()))
        .toList();
  }

  @Override
  public Object sendHashCommand(List<String> words) {
    Session session = client.createSession();
    try {
      return words.getFirst().equals("HINCRBY")
          ? session.increment(words.get(1), words.get(2), Long.parseLong(words.get(3)))
          : session.setIfAbsent(words.get(1), words.get(2), words.get(3)) ? 1 : 0;
    } catch (LinealException e) {
      return convertFailure(e);
    }
  }

  @Override
  public Target getTarget() {
    return new Target(protocol, client.getSite(), node == null ? "" : node.name());
  }

  static Response convertRecord(VersionedRecord record) {
    return Response.createForRead(
        record.getVersion(), record.getMasterSite(), FieldValues.parseValues(record.toMap()));
  }

  private Session restoreSession(Cookie cookie) {
    return cookie.token == null ? client.createSession() : client.restoreSession(cookie.token);
  }

  private CompletableFuture<Response> startRequest(
      RecordOperations operations, long callId, Request request) {
    Key key = Key.of(request.key());
    if (!request.isRead()) {
      return operations
          .writeAsync(key, createWrite(callId, request))
          .thenApply(
              result ->
                  Response.createForWrite(
                      result.changed() ? Outcome.OK : Outcome.UNCHANGED,
                      result.version(),
                      result.masterSite()));
    }
    CompletableFuture<VersionedRecord> record =
        node == null
            ? operations.getAsync(
                key, convertLevel(request.level()).withMinVersion(request.minVersion()))
            : client.getAdmin().getFromNodeAsync(node.id(), key);
    return record.thenApply(JavaEndpoint::convertRecord);
  }

  private static Response awaitResponse(CompletableFuture<Response> response) {
    try {
      return response.join();
    } catch (CompletionException e) {
      return convertFailure(LinealException.unwrap(e));
    }
  }

  private static Response convertFailure(Throwable failure) {
    return switch (failure) {
      case ConditionFailedException e ->
          Response.createForWrite(Outcome.CONDITION_FAILED, e.getVersion(), e.getMasterSite());
      case RefusedException e when e.getStatus() == Status.FORBIDDEN ->
          throw new AccessDeniedException(e.toString());
      case RefusedException e when e.getStatus() == Status.OVERLOADED ->
          Response.createFailure(Outcome.REFUSED, "OVERLOADED:" + e.getOverloadCause().getLabel());
      case RefusedException e -> Response.createFailure(Outcome.REFUSED, e.getStatus().name());
      case UnknownOutcomeException _ -> Response.createFailure(Outcome.UNKNOWN, "");
      default -> throw new IllegalStateException("unexpected failure: " + failure, failure);
    };
  }

  private static ReadOptions convertLevel(Request.Level level) {
    return switch (level) {
      case DEFAULT -> ReadOptions.DEFAULT;
      case ANY, REPLICA, AUDIT -> ReadOptions.ANY;
      case MONOTONIC -> ReadOptions.MONOTONIC;
      case LATEST -> ReadOptions.LATEST;
    };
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
