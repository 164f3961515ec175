package io.lineal.transfer;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Writes one JSON object per record, with all its fields. */
public final class JsonLinesFormatter implements RowFormatter {
  static final ObjectMapper JSON = new ObjectMapper();

  @Override
  public byte[] formatHeader() {
    return Bytes.EMPTY;
  }

  @Override
  public byte[] formatRecord(VersionedRecord record, List<String> siteNames) throws IOException {
    Row row = Row.fromRecord(record, siteNames, RowEncoding.selectFor(record));
    return formatLine(row.toJson(record.getVersion()));
  }

  static byte[] formatLine(Map<String, Object> object) throws IOException {
    byte[] json = JSON.writeValueAsBytes(object);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return line;
  }
}
