package io.lineal.transfer;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Writes one JSON object per record, with all its fields. */
public final class JsonLinesFormatter implements RowFormatter {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Override
  public byte[] formatHeader() {
    return Bytes.EMPTY;
  }

  @Override
  public byte[] formatRecord(VersionedRecord record, List<String> siteNames) throws IOException {
    Row row = Row.fromRecord(record, siteNames, Encoding.selectFor(record));
    byte[] json = JSON.writeValueAsBytes(row.toJson(record.getVersion()));
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return line;
  }
}
