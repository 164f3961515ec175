package io.lineal.peers.mongodb;

import static com.mongodb.client.model.Filters.and;
import static com.mongodb.client.model.Filters.eq;
import static com.mongodb.client.model.Filters.exists;
import static com.mongodb.client.model.Filters.in;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.FindOneAndUpdateOptions;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.ReturnDocument;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.WriteResult;
import io.lineal.peers.ServerClient;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Runs each request on a virtual thread through the official driver, which uses one connection per
 * request in flight. A read is one find, and a write is one findAndModify.
 */
final class MongoServerClient implements ServerClient {
  private final MongoClient client;
  private final MongoCollection<BsonDocument> records;
  private final Executor eventLoop;

  MongoServerClient(MongoClient client, Executor eventLoop) {
    this.client = client;
    this.eventLoop = eventLoop;
    records = Documents.getCollection(client);
  }

  @Override
  public CompletableFuture<VersionedRecord> readRecord(Key key) {
    return runRequest(() -> findRecord(key));
  }

  @Override
  public CompletableFuture<List<VersionedRecord>> readRecords(List<Key> keys) {
    return runRequest(() -> findRecords(keys));
  }

  @Override
  public CompletableFuture<WriteResult> writeRecord(WriteRequest request) {
    return runRequest(() -> applyWrite(request));
  }

  @Override
  public void close() {
    client.close();
  }

  private <T> CompletableFuture<T> runRequest(Supplier<T> request) {
    return CompletableFuture.supplyAsync(request, Thread::startVirtualThread)
        .whenCompleteAsync((_, _) -> {}, eventLoop);
  }

  private VersionedRecord findRecord(Key key) {
    return Documents.decodeRecord(key, records.find(eq(Documents.getId(key))).first());
  }

  private List<VersionedRecord> findRecords(List<Key> keys) {
    Map<Key, BsonDocument> documents = new HashMap<>();
    records
        .find(in(Documents.ID, keys.stream().map(Documents::getId).toList()))
        .forEach(document -> documents.put(Documents.getKey(document), document));
    return keys.stream().map(key -> Documents.decodeRecord(key, documents.get(key))).toList();
  }

  /** A filter that matches nothing does not say why, so a read finds the reason. */
  private WriteResult applyWrite(WriteRequest request) {
    while (true) {
      BsonDocument written = modifyDocument(request);
      if (written != null) {
        return new WriteResult(Documents.getVersion(written), MongoPeer.PRIMARY_SITE, true, 0);
      }
      VersionedRecord current = findRecord(request.key());
      if (!request.isConditionMet(current.getVersion(), current.isPresent())) {
        throw new ConditionFailedException(
            current.getVersion(), MongoPeer.PRIMARY_SITE, current.isPresent());
      }
      if (request.operation() == Operation.DELETE && !current.isPresent()) {
        return new WriteResult(current.getVersion(), MongoPeer.PRIMARY_SITE, false, 0);
      }
      // Another write changed the document between the two commands.
    }
  }

  /** Returns the new version, or null if the document does not match the write's condition. */
  private @Nullable BsonDocument modifyDocument(WriteRequest request) {
    FindOneAndUpdateOptions options =
        new FindOneAndUpdateOptions()
            .upsert(request.operation() != Operation.DELETE && request.isConditionMet(0, false))
            .projection(Projections.include(Documents.VERSION))
            .returnDocument(ReturnDocument.AFTER);
    try {
      return records.findOneAndUpdate(
          createFilter(request), Documents.encodeUpdate(request), options);
    } catch (MongoCommandException e) {
      if (ErrorCategory.fromErrorCode(e.getErrorCode()) == ErrorCategory.DUPLICATE_KEY) {
        return null;
      }
      throw e;
    }
  }

  private static Bson createFilter(WriteRequest request) {
    List<Bson> terms = new ArrayList<>(List.of(eq(Documents.getId(request.key()))));
    if (request.condition() >= 0) {
      terms.add(eq(Documents.VERSION, request.condition()));
    } else if (request.condition() != WriteRequest.UNCONDITIONAL) {
      terms.add(exists(Documents.FIELDS, request.condition() == WriteRequest.IF_PRESENT));
    }
    if (request.operation() == Operation.DELETE) {
      terms.add(exists(Documents.FIELDS));
    }
    // A filter on the ID alone takes the server's fast path.
    return terms.size() == 1 ? terms.getFirst() : and(terms);
  }
}
