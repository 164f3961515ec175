package io.lineal.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ReadResult;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.WriteRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PeerConnectionTest {
  private static final Key LOCAL_KEY = Key.of("0");
  private static final Key REMOTE_KEY = Key.of("1");

  private final ServerClient localPrimary = new FakeServer(10);

  /** The local replica of partition 1 is one version behind its primary. */
  @AutoClose
  private final PeerConnection connection =
      new PeerConnection(
          EventLoops.createEventLoop(),
          key -> key.getBytes()[0] - '0',
          List.of(localPrimary, new FakeServer(20)),
          List.of(localPrimary, new FakeServer(21)));

  /** A server whose records are all at {@code version}. */
  private record FakeServer(long version) implements ServerClient {
    @Override
    public CompletableFuture<VersionedRecord> readRecord(Key key) {
      return readRecords(List.of(key)).thenApply(List::getFirst);
    }

    @Override
    public CompletableFuture<List<VersionedRecord>> readRecords(List<Key> keys) {
      return CompletableFuture.completedFuture(
          keys.stream().map(key -> Records.createRecord(key, version, 0, null)).toList());
    }

    @Override
    public CompletableFuture<WriteResult> writeRecord(WriteRequest request) {
      return CompletableFuture.completedFuture(new WriteResult(version + 1, 0, true, 0));
    }

    @Override
    public void close() {}
  }

  @Test
  void sendsOnlyLatestReadsAndWritesToThePrimary() {
    assertThat(
            Stream.of(ReadLevel.ANY, ReadLevel.MONOTONIC, ReadLevel.LATEST)
                .map(level -> connection.readRecord(REMOTE_KEY, level).join().getVersion()))
        .containsExactly(20L, 20L, 21L);
    assertThat(connection.writeRecord(REMOTE_KEY, Write.delete()).join().version()).isEqualTo(22);
  }

  @Test
  void sendsASessionReadToThePrimaryIfTheReplicaIsBehind() {
    assertThat(connection.readInSession(REMOTE_KEY, 20).join().getVersion()).isEqualTo(20);
    assertThat(connection.readInSession(REMOTE_KEY, 21).join().getVersion()).isEqualTo(21);
  }

  @Test
  void returnsAMultiReadInTheOrderOfItsKeys() {
    List<ReadResult> results =
        connection.readRecords(List.of(REMOTE_KEY, LOCAL_KEY, REMOTE_KEY)).join();
    assertThat(results.stream().map(result -> result.getOrThrow().getVersion()))
        .containsExactly(20L, 10L, 20L);
  }
}
