package io.lineal.peers;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts a peer's answer to the encoding that the benchmark checks. */
public final class Records {
  private Records() {}

  /** {@code fields} is null for a tombstone or a key that never existed. */
  public static VersionedRecord createRecord(
      Key key, long version, int masterSite, @Nullable FieldsBuilder fields) {
    byte[] header = RecordFormat.createHeader(version, masterSite);
    if (fields == null) {
      return new VersionedRecord(key, header);
    }
    byte[] body = fields.build();
    byte[] encoding = Arrays.copyOf(header, header.length + body.length);
    System.arraycopy(body, 0, encoding, header.length, body.length);
    RecordFormat.setState(encoding, version, masterSite, true);
    return new VersionedRecord(key, encoding);
  }
}
