package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_ACCEPTABLE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.lineal.client.VersionedRecord;
import io.lineal.frontend.NodeContext;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Converts records to and from JSON, in the encodings that a request selects. */
record RecordJson(NodeContext node, TextEncoding nameEncoding, TextEncoding valueEncoding) {
  RecordJson(NodeContext node, Parameters parameters) {
    this(node, parameters.getNameEncoding(), parameters.getValueEncoding());
  }

  /** Writes {@code key}, or {@code key_base64} if the key is not UTF-8. */
  static void writeKey(JsonGenerator generator, Key key) throws IOException {
    byte[] bytes = key.getBytes();
    String text = TextEncoding.UTF8.encode(bytes, 0, bytes.length);
    if (text == null) {
      generator.writeBinaryField("key_base64", bytes);
    } else {
      generator.writeStringField("key", text);
    }
  }

  Json.Members describeVersion(Key key, long version, int masterSite) {
    return generator -> {
      writeKey(generator, key);
      generator.writeNumberField("version", version);
      generator.writeStringField("master_site", node.getSiteName(masterSite));
    };
  }

  Json.Members describeVersion(VersionedRecord record) {
    return describeVersion(record.getKey(), record.getVersion(), record.getMasterSite());
  }

  byte[] encodePresentRecord(VersionedRecord record) {
    byte[] json =
        nameEncoding == TextEncoding.UTF8 && valueEncoding == TextEncoding.UTF8
            ? PlainRecordWriter.tryEncodeRecord(record, node.getSiteName(record.getMasterSite()))
            : null;
    return json != null ? json : Json.writeObject(generator -> writeRecord(generator, record));
  }

  /** Writes the members of {@code record}, with {@code fields} only if it is present. */
  void writeRecord(JsonGenerator generator, VersionedRecord record) throws IOException {
    describeVersion(record).writeTo(generator);
    Instant expiryTime = record.getExpiryTime();
    if (expiryTime != null) {
      generator.writeStringField("expires_at", expiryTime.toString());
    }
    List<String> aliases = record.getAliases();
    if (!aliases.isEmpty()) {
      generator.writeFieldName("aliases");
      generator.writeArray(aliases.toArray(String[]::new), 0, aliases.size());
    }
    if (record.isPresent()) {
      generator.writeObjectFieldStart("fields");
      for (FieldCursor field = record.createCursor(); field.next(); ) {
        writeField(generator, record.getKey(), field);
      }
      generator.writeEndObject();
    }
  }

  private void writeField(JsonGenerator generator, Key key, FieldCursor field) throws IOException {
    byte[] bytes = field.getArray();
    String name = nameEncoding.encode(bytes, field.getNameOffset(), field.getNameLength());
    if (name == null) {
      throw createNotUtf8Problem("a field name", key, "name_encoding");
    }
    if (valueEncoding == TextEncoding.UTF8
        && PlainText.isPlain(bytes, field.getValueOffset(), field.getValueLength())) {
      generator.writeFieldName(name);
      generator.writeRawUTF8String(bytes, field.getValueOffset(), field.getValueLength());
      return;
    }
    String value = valueEncoding.encode(bytes, field.getValueOffset(), field.getValueLength());
    if (value == null) {
      throw createNotUtf8Problem("field '" + name + "'", key, "encoding");
    }
    generator.writeStringField(name, value);
  }

  private static Problem createNotUtf8Problem(String subject, Key key, String parameterName) {
    return new Problem(
        NOT_ACCEPTABLE,
        "not_utf8",
        "%s of key '%s' is not valid UTF-8; add the parameter %s=base64"
            .formatted(subject, key, parameterName));
  }

  /** Returns the fields encoding of a body that is an object of strings and, maybe, nulls. */
  byte[] readFields(byte[] body, boolean allowRemovals) {
    return readMembers(
        body,
        (fields, name, nameText, parser) -> {
          String subject = "the value of field '" + nameText + "'";
          if (parser.hasToken(JsonToken.VALUE_STRING)) {
            fields.set(name, valueEncoding.decode(parser.getText(), subject));
          } else if (allowRemovals && parser.hasToken(JsonToken.VALUE_NULL)) {
            fields.remove(name);
          } else {
            throw Json.createProblem(
                subject + " must be a JSON string" + (allowRemovals ? " or null" : ""));
          }
        });
  }

  /** Returns the fields encoding of a body that is an object of integers. */
  byte[] readAmounts(byte[] body) {
    return readMembers(
        body,
        (fields, name, nameText, parser) -> {
          byte[] amount = parser.getText().getBytes(US_ASCII);
          if (Counters.parseValue(amount, 0, amount.length).isEmpty()) {
            throw Json.createProblem(
                "the amount of field '" + nameText + "' must be a 64-bit integer");
          }
          fields.set(name, amount);
        });
  }

  /** Adds the value at the parser's current token to {@code fields}. */
  @FunctionalInterface
  private interface FieldReader {
    void read(FieldsBuilder fields, byte[] name, String nameText, JsonParser parser)
        throws IOException;
  }

  private byte[] readMembers(byte[] body, FieldReader reader) {
    FieldsBuilder fields = new FieldsBuilder();
    Set<ByteBuffer> names = new HashSet<>();
    Json.readObject(
        body,
        (nameText, parser) -> {
          byte[] name = nameEncoding.decode(nameText, "a field name");
          addName(names, name, nameText);
          reader.read(fields, name, nameText, parser);
        });
    return fields.build();
  }

  private static void addName(Set<ByteBuffer> names, byte[] name, String nameText) {
    if (!names.add(ByteBuffer.wrap(name))) {
      throw Json.createProblem("duplicate field '" + nameText + "'");
    }
    if (names.size() > Limits.MAX_FIELD_COUNT) {
      throw new Problem(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "too_large",
          "the body exceeds the limit of " + Limits.MAX_FIELD_COUNT + " fields");
    }
  }
}
