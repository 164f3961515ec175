package io.lineal.peers;

import io.lineal.bench.driver.Connection;
import io.lineal.client.ReadResult;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Maps the read levels to a site's own servers and to the primaries, as an application would. */
final class PeerConnection implements Connection {
  /** A saturated Valkey is less efficient with a deeper pipeline (journal/peers.md). */
  private static final int MAX_IN_FLIGHT_COUNT = 4096;

  private final EventLoop eventLoop;
  private final ToIntFunction<Key> partitioner;
  private final List<ServerClient> localServers;
  private final List<ServerClient> primaries;
  private int inFlightCount;

  /** Both lists are indexed by partition, and share the client of a primary at this site. */
  PeerConnection(
      EventLoop eventLoop,
      ToIntFunction<Key> partitioner,
      List<ServerClient> localServers,
      List<ServerClient> primaries) {
    this.eventLoop = eventLoop;
    this.partitioner = partitioner;
    this.localServers = localServers;
    this.primaries = primaries;
  }

  @Override
  public ScheduledExecutorService getExecutor() {
    return eventLoop;
  }

  @Override
  public CompletableFuture<VersionedRecord> readRecord(Key key, ReadLevel level) {
    ServerClient server = selectServer(level == ReadLevel.LATEST ? primaries : localServers, key);
    return submitRequest(() -> server.readRecord(key));
  }

  @Override
  public CompletableFuture<VersionedRecord> readInSession(Key key, long seenVersion) {
    return readRecord(key, ReadLevel.ANY)
        .thenCompose(
            record ->
                record.getVersion() >= seenVersion
                    ? CompletableFuture.completedFuture(record)
                    : readRecord(key, ReadLevel.LATEST));
  }

  @Override
  public CompletableFuture<List<ReadResult>> readRecords(List<Key> keys) {
    return submitRequest(() -> readPartitions(keys));
  }

  @Override
  public CompletableFuture<WriteResult> writeRecord(Key key, Write write) {
    return submitRequest(
        () -> selectServer(primaries, key).writeRecord(write.toRequest(0, key, 0, 0)));
  }

  @Override
  public void close() {
    Stream.concat(localServers.stream(), primaries.stream())
        .distinct()
        .forEach(ServerClient::close);
    EventLoops.stopEventLoop(eventLoop);
  }

  private ServerClient selectServer(List<ServerClient> servers, Key key) {
    return servers.get(partitioner.applyAsInt(key));
  }

  private CompletableFuture<List<ReadResult>> readPartitions(List<Key> keys) {
    Map<ServerClient, List<Integer>> indexesByServer =
        IntStream.range(0, keys.size())
            .boxed()
            .collect(Collectors.groupingBy(index -> selectServer(localServers, keys.get(index))));
    ReadResult[] results = new ReadResult[keys.size()];
    List<CompletableFuture<?>> reads = new ArrayList<>();
    indexesByServer.forEach(
        (server, indexes) ->
            reads.add(
                server
                    .readRecords(indexes.stream().map(keys::get).toList())
                    .thenAccept(records -> storeResults(records, indexes, results))));
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> List.of(results));
  }

  private static void storeResults(
      List<VersionedRecord> records, List<Integer> indexes, ReadResult[] results) {
    for (int index = 0; index < records.size(); index++) {
      VersionedRecord record = records.get(index);
      results[indexes.get(index)] = new ReadResult(record.getKey(), record, null);
    }
  }

  private <T> CompletableFuture<T> submitRequest(Supplier<CompletableFuture<T>> request) {
    if (!eventLoop.inEventLoop()) {
      return CompletableFuture.completedFuture(request)
          .thenComposeAsync(this::submitRequest, eventLoop);
    }
    if (inFlightCount == MAX_IN_FLIGHT_COUNT) {
      return CompletableFuture.failedFuture(new RefusedException(Status.OVERLOADED));
    }
    inFlightCount++;
    return request.get().whenComplete((_, _) -> inFlightCount--);
  }
}
