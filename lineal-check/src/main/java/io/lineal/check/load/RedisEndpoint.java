package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.check.history.Response.Outcome;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The Redis port of one node. A redirect counts as a refusal. */
final class RedisEndpoint implements BatchEndpoint, AutoCloseable {
  /** Shorter than any restart, so that no connection to an earlier process is used. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMillis(500);

  private final Connector connector;
  private final StorageNodeConfig node;
  private final Queue<RespConnection> idleConnections = new ConcurrentLinkedQueue<>();

  RedisEndpoint(Connector connector, StorageNodeConfig node) {
    this.connector = connector;
    this.node = node;
  }

  @Override
  public Response sendRequest(long callId, Request request, Cookie cookie) {
    return sendPipeline(callId, List.of(request)).getFirst();
  }

  @Override
  public List<Response> sendPipeline(long firstCallId, List<Request> requests) {
    List<List<String>> commands = new ArrayList<>();
    for (Request request : requests) {
      commands.add(
          request.isRead()
              ? createRead(request)
              : createWrite(firstCallId + commands.size(), request));
    }
    return sendCommands(commands).stream().map(RedisEndpoint::parseReply).toList();
  }

  @Override
  public Object sendHashCommand(List<String> words) {
    return sendCommands(List.of(words)).getFirst();
  }

  /** Returns each command's reply, or a {@link Response} for an error or a failed connection. */
  List<Object> sendCommands(List<List<String>> commands) {
    RespConnection connection = takeIdleConnection();
    try {
      connection =
          connection != null
              ? connection
              : new RespConnection(connector, node.getRespAddress(), HttpEndpoint.REPLY_TIMEOUT);
    } catch (IOException e) {
      return Collections.nCopies(
          commands.size(), Response.createFailure(Outcome.REFUSED, "not connected"));
    }
    List<Object> replies = new ArrayList<>();
    try {
      connection.sendCommands(commands);
      while (replies.size() < commands.size()) {
        replies.add(connection.readReply());
      }
      idleConnections.add(connection);
    } catch (IOException e) {
      connection.close();
      close();
      replies.addAll(
          Collections.nCopies(
              commands.size() - replies.size(),
              Response.createFailure(Outcome.NO_REPLY, e.getClass().getSimpleName())));
    }
    return replies.stream()
        .map(
            reply ->
                reply instanceof RespConnection.ErrorReply(String text)
                    ? parseError(text.split(" ", 2))
                    : reply)
        .toList();
  }

  @Override
  public Target getTarget() {
    return new Target(Call.Protocol.REDIS, node.site(), node.name());
  }

  /** Closes the idle connections. A later request opens a new one. */
  @Override
  public void close() {
    Stream.generate(idleConnections::poll)
        .takeWhile(Objects::nonNull)
        .forEach(RespConnection::close);
  }

  private @Nullable RespConnection takeIdleConnection() {
    RespConnection connection = idleConnections.poll();
    while (connection != null && connection.getIdleTime().compareTo(MAX_IDLE_TIME) > 0) {
      connection.close();
      connection = idleConnections.poll();
    }
    return connection;
  }

  private static List<String> createRead(Request request) {
    if (request.level() == Request.Level.DEFAULT) {
      return List.of("RECORD.GET", request.key());
    }
    return request.minVersion() > 0
        ? List.of(
            "RECORD.GET",
            request.key(),
            request.level().name(),
            "ATLEAST",
            Long.toString(request.minVersion()))
        : List.of("RECORD.GET", request.key(), request.level().name());
  }

  private static List<String> createWrite(long callId, Request request) {
    List<String> words = new ArrayList<>(List.of("RECORD.SET", request.key()));
    if (request.condition() >= 0) {
      Collections.addAll(words, "IFVERSION", Long.toString(request.condition()));
    }
    Collections.addAll(words, "SITES", Integer.toString(request.siteCount()), "FIELDS");
    FieldValues.createValues(callId, request.setFields())
        .forEach((field, value) -> Collections.addAll(words, field, value));
    return words;
  }

  private static Response parseReply(Object reply) {
    return switch (reply) {
      case Long version -> Response.createForWrite(Outcome.OK, version, -1);
      case List<?> record -> parseRecord((Long) record.getFirst(), (List<?>) record.getLast());
      case Response failure -> failure;
      default -> throw new IllegalStateException("unexpected Redis reply: " + reply);
    };
  }

  private static Response parseRecord(long version, List<?> namesAndValues) {
    Map<String, String> values = new HashMap<>();
    for (int index = 0; index < namesAndValues.size(); index += 2) {
      values.put((String) namesAndValues.get(index), (String) namesAndValues.get(index + 1));
    }
    return Response.createForRead(version, -1, FieldValues.parseValues(values));
  }

  private static Response parseError(String[] words) {
    return switch (words[0]) {
      case "MISMATCH" ->
          Response.createForWrite(Outcome.CONDITION_FAILED, Long.parseLong(words[1]), -1);
      case "MOVED", "TRYAGAIN", "REFUSED" -> Response.createFailure(Outcome.REFUSED, words[0]);
      case "NOPERM" -> throw new AccessDeniedException(String.join(" ", words));
      case "UNKNOWN" -> Response.createFailure(Outcome.UNKNOWN, "");
      default ->
          throw new IllegalStateException("unexpected Redis error: " + String.join(" ", words));
    };
  }
}
