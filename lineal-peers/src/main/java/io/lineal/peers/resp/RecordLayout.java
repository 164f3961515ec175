package io.lineal.peers.resp;

import static io.lineal.peers.resp.Resp.encodeText;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lineal.client.VersionedRecord;
import io.lineal.peers.Records;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import java.util.List;

/** How a server stores a record. Each layout has a script of its name, which describes it. */
public enum RecordLayout {
  /** The server knows the fields. */
  HASH("HGETALL") {
    private static final byte[] VERSION_FIELD = encodeText("v");

    @Override
    void addFields(byte[] fields, List<byte[]> arguments) {
      if (fields.length == 0) {
        return;
      }
      for (FieldCursor field = new FieldCursor(fields, 0); field.next(); ) {
        arguments.add(field.copyName());
        arguments.add(field.copyValue());
      }
    }

    @Override
    VersionedRecord decodeRecord(Key key, int masterSite, Object reply) {
      List<?> hash = (List<?>) reply;
      long version = 0;
      FieldsBuilder fields = new FieldsBuilder();
      for (int index = 0; index < hash.size(); index += 2) {
        byte[] name = (byte[]) hash.get(index);
        byte[] value = (byte[]) hash.get(index + 1);
        if (Arrays.equals(name, VERSION_FIELD)) {
          version = Long.parseLong(new String(value, US_ASCII));
        } else {
          fields.set(name, value);
        }
      }
      return Records.createRecord(key, version, masterSite, hash.size() > 2 ? fields : null);
    }
  },

  /** Only the client and the script know the fields. Reads are cheaper, and updates cost more. */
  STRING("GET") {
    @Override
    void addFields(byte[] fields, List<byte[]> arguments) {
      arguments.add(fields);
    }

    @Override
    VersionedRecord decodeRecord(Key key, int masterSite, Object reply) {
      if (!(reply instanceof byte[] value)) {
        return Records.createRecord(key, 0, masterSite, null);
      }
      int fieldsLength = value.length - Long.BYTES;
      byte[] encoding = new byte[RecordFormat.HEADER_BYTES + fieldsLength];
      System.arraycopy(value, Long.BYTES, encoding, RecordFormat.HEADER_BYTES, fieldsLength);
      RecordFormat.setState(encoding, Bytes.getLong(value, 0), masterSite, fieldsLength > 0);
      return new VersionedRecord(key, encoding);
    }
  };

  private final String readCommand;

  RecordLayout(String readCommand) {
    this.readCommand = readCommand;
  }

  String getReadCommand() {
    return readCommand;
  }

  /** Appends the script's arguments for {@code fields}, which is empty for a delete. */
  abstract void addFields(byte[] fields, List<byte[]> arguments);

  abstract VersionedRecord decodeRecord(Key key, int masterSite, Object reply);
}
