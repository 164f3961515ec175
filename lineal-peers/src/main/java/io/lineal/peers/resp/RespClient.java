package io.lineal.peers.resp;

import static io.lineal.peers.resp.Resp.encodeText;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.WriteResult;
import io.lineal.peers.ServerClient;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A read is one command, and a write is one call of write.lua. */
final class RespClient implements ServerClient {
  /** With several connections, this many consecutive keys are read through the same one. */
  private static final int KEYS_PER_TURN = 8;

  private static final byte[] MGET = encodeText("MGET");
  private static final byte[] EVALSHA = encodeText("EVALSHA");

  private enum Outcome {
    COMMITTED,
    UNCHANGED,
    CONDITION_FAILED
  }

  private final List<RespConnection> readConnections;
  private final WriteBatcher writeBatcher;
  private final RecordLayout layout;
  private final byte[] readCommand;
  private final byte[] scriptDigest;
  private final int masterSite;
  private long readKeyCount;

  RespClient(
      List<RespConnection> readConnections,
      WriteBatcher writeBatcher,
      RecordLayout layout,
      byte[] scriptDigest,
      int masterSite) {
    this.readConnections = readConnections;
    this.writeBatcher = writeBatcher;
    this.layout = layout;
    this.scriptDigest = scriptDigest;
    this.masterSite = masterSite;
    readCommand = encodeText(layout.getReadCommand());
  }

  @Override
  public CompletableFuture<VersionedRecord> readRecord(Key key) {
    return selectConnection(1)
        .sendCommand(List.of(readCommand, key.getBytes()))
        .thenApply(reply -> layout.decodeRecord(key, masterSite, reply));
  }

  @Override
  public CompletableFuture<List<VersionedRecord>> readRecords(List<Key> keys) {
    if (layout == RecordLayout.STRING && !keys.isEmpty()) {
      return readStrings(keys);
    }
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
    layout.addFields(
        request.operation() == Operation.DELETE ? Bytes.EMPTY : request.fields(), arguments);
    return writeBatcher.sendWrite(arguments).thenApply(reply -> decodeOutcome((List<?>) reply));
  }

  @Override
  public void close() {
    readConnections.forEach(RespConnection::close);
    writeBatcher.close();
  }

  private RespConnection selectConnection(int keyCount) {
    int index = (int) (readKeyCount / KEYS_PER_TURN % readConnections.size());
    readKeyCount += keyCount;
    return readConnections.get(index);
  }

  private CompletableFuture<List<VersionedRecord>> readStrings(List<Key> keys) {
    List<byte[]> arguments = new ArrayList<>(List.of(MGET));
    keys.forEach(key -> arguments.add(key.getBytes()));
    return selectConnection(keys.size())
        .sendCommand(arguments)
        .thenApply(reply -> decodeRecords(keys, (List<?>) reply));
  }

  private List<VersionedRecord> decodeRecords(List<Key> keys, List<?> replies) {
    return IntStream.range(0, keys.size())
        .mapToObj(index -> layout.decodeRecord(keys.get(index), masterSite, replies.get(index)))
        .toList();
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
