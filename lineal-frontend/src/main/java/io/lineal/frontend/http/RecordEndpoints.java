package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PATCH;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;

import io.lineal.client.AliasTakenException;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.IdempotencyKey;
import io.lineal.client.LinealException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.service.RecordService;
import io.lineal.frontend.service.WriteDeadline;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.SiteNames;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The endpoints that read or write one record. */
record RecordEndpoints(NodeContext node, RecordService records) {
  static final String PATH_PREFIX = "/v1/records/";
  private static final String PATH = PATH_PREFIX + EndpointDispatcher.KEY;
  private static final List<String> DELETE_NAMES =
      List.of("sites", "timeout_ms", "encoding", "name_encoding");
  private static final List<String> WRITE_NAMES =
      List.of("sites", "timeout_ms", "encoding", "name_encoding", "ttl_seconds", "ttl_if");

  private static final List<String> PUT_NAMES = addName(WRITE_NAMES, "alias");
  private static final List<String> PATCH_NAMES = addName(PUT_NAMES, "remove_alias");

  private static List<String> addName(List<String> names, String name) {
    return Stream.concat(names.stream(), Stream.of(name)).toList();
  }

  void addRoutes(EndpointDispatcher dispatcher) {
    dispatcher.addRoute(
        GET,
        "/v1/aliases/" + EndpointDispatcher.KEY,
        Parameters.READ_NAMES.stream().filter(name -> !name.equals("min_version")).toList(),
        this::readByAlias);
    dispatcher.addRoute(GET, PATH, Parameters.READ_NAMES, this::readRecord);
    dispatcher.addRoute(
        PUT,
        PATH,
        PUT_NAMES,
        request -> writeRecord(request, Write.replace(readFields(request, false))));
    dispatcher.addRoute(
        PATCH,
        PATH,
        PATCH_NAMES,
        request -> writeRecord(request, Write.update(readFields(request, true))));
    dispatcher.addRoute(
        DELETE, PATH, DELETE_NAMES, request -> writeRecord(request, Write.delete()));
    dispatcher.addRoute(
        POST,
        "/v1/move/" + EndpointDispatcher.KEY,
        List.of("site", "sites", "timeout_ms"),
        request -> writeRecord(request, Write.move(getTargetSite(request.parameters()))));
    dispatcher.addRoute(
        POST,
        "/v1/increment/" + EndpointDispatcher.KEY,
        List.of("sites", "timeout_ms", "name_encoding", "ttl_seconds", "ttl_if"),
        this::incrementField);
    dispatcher.addRoute(
        POST, "/v1/set-if-absent/" + EndpointDispatcher.KEY, WRITE_NAMES, this::setIfAbsent);
  }

  private CompletableFuture<Response> incrementField(ApiRequest request) {
    byte[] fields =
        new RecordJson(node, request.parameters()).readAmounts(request.message().body());
    Write write = Write.increment(getOnlyField(fields).copyName(), Counters.decodeField(fields, 0));
    return writeRecord(
        request, write, result -> generator -> generator.writeNumberField("value", result.value()));
  }

  private CompletableFuture<Response> setIfAbsent(ApiRequest request) {
    FieldCursor field = getOnlyField(readFields(request, false));
    return writeRecord(
        request,
        Write.setIfAbsent(field.copyName(), field.copyValue()),
        result -> generator -> generator.writeBooleanField("changed", result.changed()));
  }

  private static FieldCursor getOnlyField(byte[] fields) {
    int fieldCount = FieldsFormat.getCount(fields, 0);
    if (fieldCount != 1) {
      throw Json.createProblem("the body has " + fieldCount + " fields; expected 1");
    }
    return FieldCursor.atOnlyField(fields, 0);
  }

  private ReadRenderer createRenderer(ApiRequest request, HttpHeaders conditions) {
    return new ReadRenderer(
        request, new RecordJson(node, request.parameters()), Conditions.parse(conditions));
  }

  private CompletableFuture<Response> readByAlias(ApiRequest request) {
    // The alias may have passed to another record with the same version, so no tag validates it.
    ReadRenderer renderer = createRenderer(request, EmptyHttpHeaders.INSTANCE);
    return records
        .readByAlias(
            request.caller(),
            Parameters.decodeUtf8(request.keyText()),
            request.parameters().getReadOptions(),
            request.session())
        .thenApply(
            found ->
                found.orElseThrow(
                    () -> new Problem(NOT_FOUND, "not_found", "no record has the alias")))
        .thenCompose(renderer);
  }

  private CompletableFuture<Response> readRecord(ApiRequest request) {
    ReadRenderer renderer = createRenderer(request, request.message().head().headers());
    return records
        .read(
            request.caller(),
            request.getKey(),
            request.parameters().getReadOptions(),
            request.session())
        .thenCompose(renderer);
  }

  /** Renders a small record at once, and leaves longer work to the request's worker. */
  private record ReadRenderer(ApiRequest request, RecordJson json, Conditions conditions)
      implements Function<VersionedRecord, CompletableFuture<Response>> {
    @Override
    public CompletableFuture<Response> apply(VersionedRecord record) {
      Parameters parameters = request.parameters();
      return record.getEncoding().length <= EndpointDispatcher.MAX_INLINE_BYTES
              && !parameters.hasAmbiguousFields()
          ? CompletableFuture.completedFuture(renderRecord(record))
          : CompletableFuture.supplyAsync(
              () -> renderRecord(parameters.createFieldFilter().apply(record)), request.worker());
    }

    private Response renderRecord(VersionedRecord record) {
      return describeRead(record, conditions, json)
          .withVersion(record.getVersion(), record.getLevel());
    }
  }

  private static Response describeRead(
      VersionedRecord record, Conditions conditions, RecordJson json) {
    if (!record.isPresent()) {
      return new Problem(NOT_FOUND, "not_found", "the record does not exist")
          .toResponse(json.describeVersion(record));
    }
    if (conditions.isFailedBy(record)) {
      return createConditionProblem("If-Match differs from version " + record.getVersion())
          .toResponse(json.describeVersion(record));
    }
    if (conditions.isNotModified(record)) {
      return new Response(NOT_MODIFIED, "", Bytes.EMPTY);
    }
    return Response.ofJson(json.encodePresentRecord(record));
  }

  private byte[] readFields(ApiRequest request, boolean allowRemovals) {
    return new RecordJson(node, request.parameters())
        .readFields(request.message().body(), allowRemovals);
  }

  private int getTargetSite(Parameters parameters) {
    String name = parameters.getText("site");
    if (name == null) {
      throw Parameters.createProblem("parameter site is missing; expected the new master site");
    }
    try {
      return SiteNames.findSite(node.getSiteNames(), name);
    } catch (IllegalArgumentException exception) {
      throw Parameters.createProblem(String.valueOf(exception.getMessage()));
    }
  }

  private CompletableFuture<Response> writeRecord(ApiRequest request, Write change) {
    return writeRecord(request, change, _ -> _ -> {});
  }

  private CompletableFuture<Response> writeRecord(
      ApiRequest request, Write change, Function<WriteResult, Json.Members> extraMembers) {
    Key key = request.getKey();
    Parameters parameters = request.parameters();
    RecordJson json = new RecordJson(node, parameters);
    Write write =
        Conditions.parse(request.message().head().headers())
            .applyTo(change)
            .withAliases(parameters.getAliases("alias"))
            .withoutAliases(parameters.getAliases("remove_alias"))
            .withExpiry(parameters.getExpiryChange())
            .withTimeout(parameters.getTimeout());
    if (parameters.getText("sites") != null) {
      write = write.withSiteCount((int) parameters.getNumber("sites", 1, 1, node.countSites()));
    }
    write = applyRetryHeaders(request, write);
    return records
        .write(request.caller(), key, write, request.session())
        .thenApply(
            result ->
                Response.ofJson(
                        generator -> {
                          json.describeVersion(key, result.version(), result.masterSite())
                              .writeTo(generator);
                          extraMembers.apply(result).writeTo(generator);
                        })
                    .withVersion(result.version()))
        .exceptionally(failure -> describeFailure(key, failure, json));
  }

  private Write applyRetryHeaders(ApiRequest request, Write write) {
    HttpHeaders headers = request.message().head().headers();
    IdempotencyKey idempotencyKey = RetryHeaders.parseIdempotencyKey(headers);
    WriteDeadline deadline = RetryHeaders.parseDeadline(headers);
    Write keyed =
        idempotencyKey == null
            ? write
            : records.applyIdempotencyKey(
                request.caller(), request.getKey(), write, idempotencyKey);
    return deadline == null ? keyed : records.applyDeadline(keyed, deadline);
  }

  private static Response describeFailure(Key key, Throwable failure, RecordJson json) {
    if (LinealException.unwrap(failure) instanceof ConditionFailedException mismatch) {
      return createConditionProblem(String.valueOf(mismatch.getMessage()))
          .toResponse(json.describeVersion(key, mismatch.getVersion(), mismatch.getMasterSite()))
          .withVersion(mismatch.getVersion());
    }
    if (LinealException.unwrap(failure) instanceof AliasTakenException taken) {
      return Problem.from(taken)
          .toResponse(generator -> generator.writeStringField("alias", taken.getAlias()));
    }
    throw Problem.from(failure);
  }

  private static Problem createConditionProblem(String detail) {
    return new Problem(PRECONDITION_FAILED, "condition_failed", detail);
  }
}
