package io.lineal.peers.valkey;

import static io.lineal.peers.valkey.Resp.encodeText;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.WriteResult;
import io.lineal.peers.Records;
import io.lineal.peers.ServerClient;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stores a record as a hash. A read is one HGETALL, and a write is one call of write.lua. */
record ValkeyClient(RespConnection connection, byte[] scriptDigest, int masterSite)
    implements ServerClient {
  private static final byte[] HGETALL = encodeText("HGETALL");
  private static final byte[] EVALSHA = encodeText("EVALSHA");
  private static final byte[] VERSION_FIELD = encodeText("v");

  private enum Outcome {
    COMMITTED,
    UNCHANGED,
    CONDITION_FAILED
  }

  @Override
  public CompletableFuture<VersionedRecord> readRecord(Key key) {
    return connection
        .sendCommand(List.of(HGETALL, key.getBytes()))
        .thenApply(reply -> decodeRecord(key, (List<?>) reply));
  }

  @Override
  public CompletableFuture<List<VersionedRecord>> readRecords(List<Key> keys) {
    List<CompletableFuture<VersionedRecord>> reads = keys.stream().map(this::readRecord).toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reads.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public CompletableFuture<WriteResult> writeRecord(WriteRequest request) {
    if (request.operation().readsField()) {
      throw new IllegalArgumentException("the adapter does not support " + request.operation());
    }
    List<byte[]> arguments =
        new ArrayList<>(List.of(EVALSHA, scriptDigest, encodeText(1), request.key().getBytes()));
    arguments.add(encodeText(request.operation()));
    arguments.add(encodeText(request.condition()));
    if (request.operation() != Operation.DELETE) {
      for (FieldCursor field = new FieldCursor(request.fields(), 0); field.next(); ) {
        arguments.add(field.copyName());
        arguments.add(field.copyValue());
      }
    }
    return connection.sendCommand(arguments).thenApply(reply -> decodeOutcome((List<?>) reply));
  }

  @Override
  public void close() {
    connection.close();
  }

  private VersionedRecord decodeRecord(Key key, List<?> hash) {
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

  private WriteResult decodeOutcome(List<?> reply) {
    Outcome outcome = Outcome.values()[((Long) reply.get(0)).intValue()];
    long version = (Long) reply.get(1);
    if (outcome == Outcome.CONDITION_FAILED) {
      throw new ConditionFailedException(version, masterSite, (Long) reply.get(2) == 1);
    }
    return new WriteResult(version, masterSite, outcome == Outcome.COMMITTED, 0);
  }
}
