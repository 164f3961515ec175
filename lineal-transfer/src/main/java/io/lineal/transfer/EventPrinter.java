package io.lineal.transfer;

import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeEvent;
import io.lineal.client.VersionedRecord;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Writes the events of a change feed as JSON Lines, with the members of an export's rows. */
public final class EventPrinter {
  private static final int BUFFER_BYTES = 64 << 10;

  private final OutputStream output;
  private final Supplier<List<String>> siteNames;

  public EventPrinter(OutputStream output, Supplier<List<String>> siteNames) {
    this.output = new BufferedOutputStream(output, BUFFER_BYTES);
    this.siteNames = siteNames;
  }

  /** Flushes the output, so that the batch's position may be saved afterwards. */
  public void printBatch(ChangeBatch batch) throws IOException {
    if (batch.hasSkipped()) {
      Map<String, Object> json = createObject("skip");
      json.put("partition", batch.partition());
      printLine(json);
    }
    for (ChangeEvent event : batch.getEvents()) {
      printLine(convertEvent(event));
    }
    output.flush();
  }

  /** Prints the encoded position after the batches so far. */
  public void printPosition(String position) throws IOException {
    Map<String, Object> json = createObject("position");
    json.put("position", position);
    printLine(json);
    output.flush();
  }

  private Map<String, Object> convertEvent(ChangeEvent event) {
    // The entry has the removed names too, which the encoding must also represent.
    RowEncoding encoding =
        RowEncoding.selectFor(new VersionedRecord(event.getKey(), event.entry().record()));
    Map<String, Object> json = createObject(event.getType().name().toLowerCase(Locale.ROOT));
    json.putAll(
        Row.fromRecord(event.getRecord(), siteNames.get(), encoding).toJson(event.getVersion()));
    if (event.getType() == ChangeEvent.Type.UPDATE) {
      json.put(
          "removed",
          event.getRemovedNames().stream().map(encoding.getNameEncoding()::encode).toList());
    }
    List<String> aliases = event.getAliases();
    if (event.getType() == ChangeEvent.Type.UPDATE && aliases != null) {
      json.put(Row.ALIASES, aliases);
    }
    json.put("time", event.getTime().toString());
    json.put("snapshot", event.isSnapshot());
    return json;
  }

  private static Map<String, Object> createObject(String type) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("type", type);
    return json;
  }

  /** One write per line, so that the buffer never ends within a line that fits it. */
  private void printLine(Map<String, Object> json) throws IOException {
    output.write(JsonLinesFormatter.formatLine(json));
  }
}
