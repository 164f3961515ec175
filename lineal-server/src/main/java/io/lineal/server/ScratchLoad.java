package io.lineal.server;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Requests of every common kind, from each site of a {@link ScratchCluster}. The compiler omits the
 * branches that it has not seen taken, so the keys include absent ones and both sites' records.
 */
final class ScratchLoad {
  private static final int KEY_COUNT = 500;
  private static final int INSERTED_KEY_COUNT = 450;
  private static final int FIELD_COUNT = 16;
  private static final int MAX_VALUE_LENGTH = 200;
  private static final int MAX_BATCH_SIZE = 200;
  private static final int SCAN_LIMIT = 10;
  private static final int REQUESTS_PER_WRITE = 6;

  private static final List<ReadOptions> READS =
      List.of(
          ReadOptions.ANY,
          ReadOptions.MONOTONIC,
          ReadOptions.MONOTONIC.withMinVersion(1),
          ReadOptions.MONOTONIC.withFields("field0"),
          ReadOptions.LATEST);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<LinealClient> clients;

  ScratchLoad(List<LinealClient> clients) {
    this.clients = clients;
  }

  /** Blocks until the sites have leaders, and the records are written. */
  void insertRecords() {
    waitForAll(
        IntStream.range(0, INSERTED_KEY_COUNT)
            .mapToObj(index -> drawClient().writeAsync(createKey(index), drawRecord()))
            .toList());
  }

  /** Sends some requests together, and returns the number that had an intended result. */
  int runBatch() {
    return runBatch(random.nextInt(1, MAX_BATCH_SIZE));
  }

  /** The same for {@code requestCount} reads and writes, and one scan. */
  int runBatch(int requestCount) {
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (int index = 0; index < requestCount; index++) {
      Key key = createKey(random.nextInt(KEY_COUNT));
      CompletableFuture<?> result =
          random.nextInt(REQUESTS_PER_WRITE) == 0
              ? drawClient().writeAsync(key, drawWrite())
              : drawClient().getAsync(key, READS.get(random.nextInt(READS.size())));
      results.add(result.handle((_, failure) -> isIntendedResult(failure)));
    }
    ScanPosition position = ScanPosition.atSlot(random.nextInt(Slots.COUNT));
    results.add(drawClient().scanAsync(position, SCAN_LIMIT).thenApply(_ -> true));
    waitForAll(results);
    return (int) results.stream().filter(CompletableFuture::join).count();
  }

  /** Any other failure, such as a timeout on a busy machine, must not end the warm-up. */
  private static boolean isIntendedResult(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause == null
        || cause instanceof ConditionFailedException
        || (cause instanceof RefusedException refusal
            && refusal.getStatus() == Status.VERSION_NOT_FOUND);
  }

  private Write drawWrite() {
    Write update = Write.update(Map.of("field" + random.nextInt(FIELD_COUNT), drawValue()));
    return switch (random.nextInt(10)) {
      case 0 -> Write.delete();
      case 1 -> drawRecord();
      case 2 -> drawRecord().ifAbsent();
      case 3 -> update.ifPresent();
      case 4, 5 -> update.ifVersion(random.nextInt(1, 20));
      default -> update;
    };
  }

  private Write drawRecord() {
    return Write.replace(
        IntStream.range(0, FIELD_COUNT)
            .boxed()
            .collect(Collectors.toMap(index -> "field" + index, _ -> drawValue())));
  }

  private String drawValue() {
    return "v".repeat(random.nextInt(MAX_VALUE_LENGTH));
  }

  private LinealClient drawClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private static Key createKey(int index) {
    return Key.of("key" + index);
  }

  private static void waitForAll(List<? extends CompletableFuture<?>> results) {
    CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
  }
}
