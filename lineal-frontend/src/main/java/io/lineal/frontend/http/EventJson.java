package io.lineal.frontend.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeEvent;
import io.lineal.client.VersionedRecord;
import io.lineal.frontend.NodeContext;
import io.lineal.protocol.FieldCursor;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Converts the events of a feed to JSON. */
record EventJson(NodeContext node) {
  /** Returns the elements of a JSON array, without its brackets. */
  byte[] encodeBatch(ChangeBatch batch) {
    return Json.writeElements(
        generator -> {
          if (batch.hasSkipped()) {
            generator.writeStartObject();
            generator.writeStringField("type", "skip");
            generator.writeNumberField("partition", batch.partition());
            generator.writeEndObject();
          }
          for (ChangeEvent event : batch.getEvents()) {
            writeEvent(generator, event);
          }
        });
  }

  private void writeEvent(JsonGenerator generator, ChangeEvent event) throws IOException {
    // A 406, as for a read, would stop the feed at this event for ever.
    TextEncoding encoding = isText(event) ? TextEncoding.UTF8 : TextEncoding.BASE64;
    generator.writeStartObject();
    generator.writeStringField("type", event.getType().name().toLowerCase(Locale.ROOT));
    new RecordJson(node, encoding, encoding).writeRecord(generator, event.getRecord());
    if (event.getType() == ChangeEvent.Type.UPDATE) {
      generator.writeArrayFieldStart("removed");
      for (byte[] name : event.getRemovedNames()) {
        generator.writeString(encoding.encode(name, 0, name.length));
      }
      generator.writeEndArray();
      if (List.of().equals(event.getAliases())) {
        generator.writeArrayFieldStart("aliases"); // The record omits an empty list.
        generator.writeEndArray();
      }
    }
    if (encoding == TextEncoding.BASE64) {
      generator.writeStringField("encoding", "base64");
    }
    generator.writeStringField("time", event.getTime().toString());
    generator.writeBooleanField("snapshot", event.isSnapshot());
    generator.writeEndObject();
  }

  /** Returns true if all names, the removed ones too, and all values are UTF-8. */
  private static boolean isText(ChangeEvent event) {
    VersionedRecord record = new VersionedRecord(event.getKey(), event.entry().record());
    for (FieldCursor field = record.createCursor(); field.next(); ) {
      if (!isText(field.getArray(), field.getNameOffset(), field.getNameLength())
          || !isText(field.getArray(), field.getValueOffset(), field.getValueLength())) {
        return false;
      }
    }
    return true;
  }

  private static boolean isText(byte[] bytes, int offset, int length) {
    return PlainText.isPlain(bytes, offset, length)
        || TextEncoding.UTF8.encode(bytes, offset, length) != null;
  }
}
