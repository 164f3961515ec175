package io.lineal.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.Vector;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/** The YCSB binding. A row is the record {@code TABLE:KEY}. docs/ycsb.md lists the properties. */
public final class LinealBinding extends DB {
  private static final SharedClient SHARED_CLIENT = new SharedClient();
  private static final Status UNKNOWN = new Status("UNKNOWN", "Applied once or not at all.");

  private @Nullable LinealClient client;
  private ReadOptions readOptions = ReadOptions.DEFAULT;

  @Override
  public void init() throws DBException {
    try {
      readOptions = parseConsistency(getProperties().getProperty("lineal.consistency", "default"));
      client = SHARED_CLIENT.acquireClient(getProperties());
    } catch (IOException | UncheckedIOException | IllegalArgumentException | LinealException e) {
      throw new DBException(e);
    }
  }

  @Override
  public void cleanup() {
    SHARED_CLIENT.releaseClient();
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    ReadOptions options =
        fields == null ? readOptions : readOptions.withFields(fields.toArray(String[]::new));
    VersionedRecord record;
    try {
      record = requireNonNull(client).get(formatKey(table, key), options);
    } catch (RefusedException refusal) {
      return describeRefusal(refusal);
    }
    for (FieldCursor field = record.createCursor(); field.next(); ) {
      result.put(new String(field.copyName(), UTF_8), new ByteArrayByteIterator(field.copyValue()));
    }
    return record.isPresent() ? Status.OK : Status.NOT_FOUND;
  }

  /** Records are ordered by hash slot, so there is no scan of a key range. */
  @Override
  @SuppressWarnings("NonApiType") // YCSB defines the signature.
  public Status scan(
      String table,
      String startKey,
      int recordCount,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return Status.NOT_IMPLEMENTED;
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    return sendWrite(table, key, Write.update(encodeFields(values)));
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return sendWrite(table, key, Write.replace(encodeFields(values)));
  }

  @Override
  public Status delete(String table, String key) {
    return sendWrite(table, key, Write.delete());
  }

  /** Without a session of its own, a write would wait for other threads' writes to its key (T4). */
  private Status sendWrite(String table, String key, Write write) {
    try {
      requireNonNull(client).createSession().write(formatKey(table, key), write);
      return Status.OK;
    } catch (RefusedException refusal) {
      return describeRefusal(refusal);
    } catch (UnknownOutcomeException _) {
      return UNKNOWN;
    }
  }

  private static Status describeRefusal(RefusedException refusal) {
    return new Status(refusal.getStatus().name(), "Refused; nothing was applied.");
  }

  private static String formatKey(String table, String key) {
    return table + ":" + key;
  }

  private static byte[] encodeFields(Map<String, ByteIterator> values) {
    FieldsBuilder builder = new FieldsBuilder();
    values.forEach((name, value) -> builder.set(name.getBytes(UTF_8), value.toArray()));
    return builder.build();
  }

  private static ReadOptions parseConsistency(String value) {
    return switch (value.strip().toLowerCase(Locale.ROOT)) {
      case "any" -> ReadOptions.ANY;
      case "default" -> ReadOptions.DEFAULT;
      case "monotonic" -> ReadOptions.MONOTONIC;
      case "latest" -> ReadOptions.LATEST;
      default ->
          throw new IllegalArgumentException(
              "lineal.consistency is '" + value + "'; expected default, any, monotonic or latest");
    };
  }
}
