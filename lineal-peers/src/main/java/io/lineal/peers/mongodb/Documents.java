package io.lineal.peers.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import io.lineal.client.VersionedRecord;
import io.lineal.peers.Records;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.WriteRequest;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/** A record is {@code {_id: key, v: version, f: {name: bytes}}}. A tombstone has no {@code f}. */
final class Documents {
  static final String ID = "_id";
  static final String VERSION = "v";
  static final String FIELDS = "f";

  private Documents() {}

  static MongoCollection<BsonDocument> getCollection(MongoClient client) {
    return client.getDatabase("bench").getCollection("records", BsonDocument.class);
  }

  static BsonString getId(Key key) {
    return new BsonString(new String(key.getBytes(), UTF_8));
  }

  static Key getKey(BsonDocument document) {
    return Key.of(document.getString(ID).getValue());
  }

  static long getVersion(BsonDocument document) {
    return document.getInt64(VERSION).getValue();
  }

  /** {@code document} is null for a key that never existed. */
  static VersionedRecord decodeRecord(Key key, @Nullable BsonDocument document) {
    long version = document == null ? 0 : getVersion(document);
    if (document == null || !document.containsKey(FIELDS)) {
      return Records.createRecord(key, version, MongoPeer.PRIMARY_SITE, null);
    }
    FieldsBuilder fields = new FieldsBuilder();
    document
        .getDocument(FIELDS)
        .forEach((name, value) -> fields.set(name.getBytes(UTF_8), value.asBinary().getData()));
    return Records.createRecord(key, version, MongoPeer.PRIMARY_SITE, fields);
  }

  static BsonDocument encodeUpdate(WriteRequest request) {
    BsonDocument update = new BsonDocument("$inc", new BsonDocument(VERSION, new BsonInt64(1)));
    return switch (request.operation()) {
      case UPDATE -> update.append("$set", encodeFields(FIELDS + ".", request.fields()));
      case REPLACE ->
          update.append("$set", new BsonDocument(FIELDS, encodeFields("", request.fields())));
      case DELETE -> update.append("$unset", new BsonDocument(FIELDS, BsonNull.VALUE));
      case MOVE -> throw new IllegalArgumentException("a document's primary cannot move");
      case INCREMENT, SET_IF_ABSENT, UPDATE_OR_DELETE ->
          throw new IllegalArgumentException("the adapter does not support " + request.operation());
    };
  }

  private static BsonDocument encodeFields(String namePrefix, byte[] fields) {
    BsonDocument document = new BsonDocument();
    for (FieldCursor field = new FieldCursor(fields, 0); field.next(); ) {
      document.append(
          namePrefix + new String(field.copyName(), UTF_8), new BsonBinary(field.copyValue()));
    }
    return document;
  }
}
