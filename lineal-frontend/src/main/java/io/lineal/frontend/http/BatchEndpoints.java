package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.Session;
import io.lineal.client.SessionToken;
import io.lineal.client.VersionedRecord;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.service.Caller;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ScanPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** The endpoints that read many records: multi-get and scan. */
record BatchEndpoints(NodeContext node, RecordService records) {
  private static final int DEFAULT_SCAN_LIMIT = 100;
  private static final int MAX_RESULT_BYTES = 16 << 20;

  /** Holds the text of a failure, or what a record's text adds to it, apart from the key. */
  private static final int KEY_RESERVATION_BYTES = 320;

  void addRoutes(EndpointDispatcher dispatcher) {
    dispatcher.addRoute(
        POST,
        "/v1/multi-get",
        List.of("consistency", "fields", "timeout_ms", "encoding", "name_encoding"),
        this::readRecords);
    dispatcher.addRoute(
        GET,
        "/v1/records",
        List.of("cursor", "limit", "encoding", "name_encoding"),
        this::scanRecords);
  }

  private CompletableFuture<Response> readRecords(ApiRequest request) {
    RecordJson json = new RecordJson(node, request.parameters());
    ReadOptions options = request.parameters().getReadOptions();
    UnaryOperator<VersionedRecord> fieldFilter = request.parameters().createFieldFilter();
    Executor filterExecutor =
        request.parameters().hasAmbiguousFields() ? request.worker() : Runnable::run;
    Set<ReadLevel> levels = ConcurrentHashMap.newKeySet();
    AtomicLong resultBytes = new AtomicLong();
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    List<Key> keys = readKeys(request.message().body(), json.nameEncoding());
    // A caller without a token has no session to keep, and must not be given an overflowed one.
    Session session =
        request.hasToken() || keys.size() <= SessionToken.MAX_KEY_COUNT
            ? request.session().pinToken()
            : null;
    // Reserved first, because the records can take all the rest, and each other key then fails.
    request
        .caller()
        .results()
        .reserveBytes(keys.stream().mapToLong(BatchEndpoints::getReservedBytes).sum());
    for (Key key : keys) {
      results.add(
          records
              .read(request.caller(), key, options, session)
              .thenApplyAsync(fieldFilter, filterExecutor)
              .thenApply(record -> admitRecord(record, resultBytes, request.caller()))
              .thenApplyAsync(
                  record -> {
                    if (record.getLevel() != null) {
                      levels.add(record.getLevel());
                    }
                    return formatRecord(record, json, request.caller());
                  },
                  request.worker())
              .exceptionally(failure -> formatFailure(key, failure, request.caller())));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ ->
                Response.ofJson(
                        generator -> {
                          generator.writeArrayFieldStart("records");
                          for (CompletableFuture<byte[]> result : results) {
                            generator.writeRawValue(new String(result.join(), UTF_8).strip());
                          }
                          generator.writeEndArray();
                        })
                    .withLevel(levels.isEmpty() ? null : Collections.min(levels)),
            request.worker());
  }

  private static List<Key> readKeys(byte[] body, TextEncoding encoding) {
    List<Key> keys = new ArrayList<>();
    String expectation = "expected a body of the form {\"keys\": [\"KEY\", ...]}";
    Json.readObject(
        body,
        (name, parser) -> {
          if (!name.equals("keys") || !keys.isEmpty() || !parser.isExpectedStartArrayToken()) {
            throw Json.createProblem(expectation);
          }
          while (parser.nextToken() == JsonToken.VALUE_STRING) {
            if (keys.size() == Limits.MAX_MULTI_READ_KEYS) {
              throw Json.createProblem("keys exceeds the limit of " + keys.size() + " elements");
            }
            keys.add(Key.wrap(encoding.decode(parser.getText(), "a key")));
          }
          if (!parser.hasToken(JsonToken.END_ARRAY)) {
            throw Json.createProblem(expectation);
          }
        });
    return keys;
  }

  /** Counts a record on arrival, so that those beyond the limit are not retained. */
  private static VersionedRecord admitRecord(
      VersionedRecord record, AtomicLong resultBytes, Caller caller) {
    if (resultBytes.addAndGet(record.getEncoding().length) > MAX_RESULT_BYTES) {
      caller.results().releaseBytes(record.getEncoding().length);
      throw new Problem(
          REQUEST_ENTITY_TOO_LARGE,
          "response_too_large",
          "the records exceed " + MAX_RESULT_BYTES + " bytes; request this key with fewer others");
    }
    return record;
  }

  /**
   * Formats {@code record}, and charges the caller's budget for any growth, because the text is
   * retained until every key has its result.
   */
  private static byte[] formatRecord(VersionedRecord record, RecordJson json, Caller caller) {
    byte[] text = Json.writeObject(generator -> json.writeRecord(generator, record));
    adjustReservation(
        record.getKey(), Math.max(text.length - record.getEncoding().length, 0), caller);
    return text;
  }

  /** Charges for the text, as for a record. Beyond the budget, the whole request is refused. */
  private static byte[] formatFailure(Key key, Throwable failure, Caller caller) {
    byte[] text =
        Json.writeObject(
            generator -> {
              RecordJson.writeKey(generator, key);
              generator.writeObjectFieldStart("error");
              Problem.from(failure).writeMembers(generator);
              generator.writeEndObject();
            });
    adjustReservation(key, text.length, caller);
    return text;
  }

  private static long getReservedBytes(Key key) {
    return (long) KEY_RESERVATION_BYTES + key.getBytes().length;
  }

  private static void adjustReservation(Key key, long neededBytes, Caller caller) {
    long missingBytes = neededBytes - getReservedBytes(key);
    if (missingBytes > 0) {
      caller.results().reserveBytes(missingBytes);
    } else {
      caller.results().releaseBytes(-missingBytes);
    }
  }

  private CompletableFuture<Response> scanRecords(ApiRequest request) {
    Parameters parameters = request.parameters();
    RecordJson json = new RecordJson(node, parameters);
    String cursor = parameters.getText("cursor");
    long limit = parameters.getNumber("limit", DEFAULT_SCAN_LIMIT, 1, Limits.MAX_MULTI_READ_KEYS);
    return records
        .scan(
            request.caller(),
            cursor == null ? ScanPosition.atSlot(0) : ScanCursor.parse(cursor),
            (int) limit)
        .thenApplyAsync(
            page -> Response.ofJson(generator -> writePage(generator, page, json)),
            request.worker());
  }

  private static void writePage(JsonGenerator generator, RecordPage page, RecordJson json)
      throws IOException {
    generator.writeArrayFieldStart("records");
    for (VersionedRecord record : page.records()) {
      generator.writeStartObject();
      json.writeRecord(generator, record);
      generator.writeEndObject();
    }
    generator.writeEndArray();
    ScanPosition next = page.next();
    generator.writeStringField("next_cursor", next == null ? null : ScanCursor.format(next));
  }
}
