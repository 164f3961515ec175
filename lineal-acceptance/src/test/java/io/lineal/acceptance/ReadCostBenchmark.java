package io.lineal.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toMap;

import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessRole;
import io.lineal.config.Address;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Slots;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.Topology;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Prints a storage node's CPU time per read of a cached 2 KB record, for each protocol. One driver
 * serves all three, so they are batched alike. It runs only when it is named; see docs/redis.md.
 */
final class ReadCostBenchmark {
  private static final int SHARD_COUNT = 2;
  private static final int CONNECTION_COUNT = 8;
  private static final int RECORD_COUNT = 2000;
  private static final int WARMUP_ROUND_COUNT = 2;
  private static final int ROUND_COUNT = 3;
  private static final Duration RUN_DURATION = Duration.ofSeconds(3);
  private static final Map<String, String> FIELDS =
      IntStream.range(10, 30).boxed().collect(toMap(index -> "field" + index, _ -> "x".repeat(95)));

  private enum Protocol {
    NATIVE,
    REDIS,
    HTTP
  }

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(
          ClusterOptions.forTemporaryDirectory()
              .withSiteCount(1)
              .withStorageNodeCount(1)
              .withQueueNodeCount(1)
              .withSetting("reads.default_level", "monotonic")
              .withSetting("storage.threads", Integer.toString(SHARD_COUNT)));

  @AutoClose private final ExecutorService threads = Executors.newFixedThreadPool(CONNECTION_COUNT);
  private final StorageNodeConfig node = cluster.getConfig().getStorageNodes().getFirst();

  @AutoClose
  private final LinealClient client = LinealClient.connect(node.getNativeAddress().toString());

  private final Topology topology = client.getAdmin().getTopology();

  // The keys have one length, so all replies of a protocol have one length too.
  private final List<String> keys =
      IntStream.range(0, RECORD_COUNT).mapToObj("user:%05d"::formatted).toList();

  ReadCostBenchmark() throws IOException {}

  @Test
  void printCosts() throws Exception {
    keys.stream()
        .map(
            key ->
                client.writeAsync(
                    Key.of(key), Write.replace(FIELDS).withTimeout(Limits.MAX_TIMEOUT)))
        .toList()
        .forEach(CompletableFuture::join);
    for (int round = -WARMUP_ROUND_COUNT; round < ROUND_COUNT; round++) {
      for (int depth : new int[] {1, 32}) {
        StringBuilder line = new StringBuilder(round < 0 ? "warm-up" : "measured");
        line.append(", depth ").append(depth).append(", us per read:");
        for (Protocol protocol : Protocol.values()) {
          line.append(
              String.format(Locale.ROOT, " %s %.1f", protocol, measureMicros(protocol, depth)));
        }
        System.out.println(line);
      }
    }
  }

  private double measureMicros(Protocol protocol, int depth) throws Exception {
    Duration startCpuTime = cluster.getCpuTime(ProcessRole.STORAGE);
    List<Future<Long>> readCounts = new ArrayList<>();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      int shard = index % SHARD_COUNT;
      readCounts.add(threads.submit(() -> runConnection(protocol, depth, shard)));
    }
    long readCount = 0;
    for (Future<Long> count : readCounts) {
      readCount += count.get();
    }
    return cluster.getCpuTime(ProcessRole.STORAGE).minus(startCpuTime).toNanos() / 1e3 / readCount;
  }

  /** Sends {@code depth} requests at a time, and returns the number of replies. */
  private long runConnection(Protocol protocol, int depth, int shard) throws IOException {
    // Native and Redis clients learn each key's shard from the topology.
    List<byte[]> requests =
        keys.stream()
            .filter(key -> protocol == Protocol.HTTP || getShard(key) == shard)
            .map(key -> encodeRequest(protocol, key))
            .toList();
    Address address =
        switch (protocol) {
          case NATIVE -> node.getNativeAddress();
          case REDIS -> node.getRespAddresses().get(shard);
          case HTTP -> node.getHttpAddress();
        };
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(10_000);
      if (protocol == Protocol.NATIVE) {
        exchangeMessage(socket, encodeFrame(HelloFrame.forClient(shard)));
      }
      byte[] expected = exchangeMessage(socket, requests.getFirst());
      byte[] replies = new byte[depth * expected.length];
      long count = 0;
      for (long start = System.nanoTime(); System.nanoTime() - start < RUN_DURATION.toNanos(); ) {
        ByteBuf batch = Unpooled.buffer();
        for (int index = 0; index < depth; index++) {
          batch.writeBytes(requests.get((int) (count++ % requests.size())));
        }
        batch.readBytes(socket.getOutputStream(), batch.readableBytes());
        socket.getInputStream().readNBytes(replies, 0, replies.length);
        checkLastFields(replies, expected);
      }
      return count;
    }
  }

  /** An error reply anywhere in the batch would shift the fields of the last one. */
  private static void checkLastFields(byte[] replies, byte[] expected) {
    int length = 2000;
    if (!Arrays.equals(
        replies,
        replies.length - length,
        replies.length,
        expected,
        expected.length - length,
        expected.length)) {
      throw new AssertionError("a reply does not end with the record's fields");
    }
  }

  /** On loopback, a reply of this size arrives in one segment. */
  private static byte[] exchangeMessage(Socket socket, byte[] request) throws IOException {
    socket.getOutputStream().write(request);
    InputStream input = socket.getInputStream();
    byte[] buffer = new byte[1 << 16];
    return Arrays.copyOf(buffer, input.read(buffer));
  }

  private int getShard(String key) {
    int partition = Slots.getPartition(Key.of(key).getSlot(), topology.getPartitionCount());
    return topology.partitions().get(partition).replicas().getFirst().shard();
  }

  private static byte[] encodeRequest(Protocol protocol, String key) {
    long deadlineNanos = DeadlineClock.SYSTEM.getNanos() + RUN_DURATION.multipliedBy(3).toNanos();
    return switch (protocol) {
      case NATIVE ->
          encodeFrame(
              new ReadFrame(
                  new ReadRequest(1, Key.of(key), deadlineNanos, ReadLevel.MONOTONIC, 0), null));
      case REDIS ->
          String.format(Locale.ROOT, "*2\r\n$7\r\nHGETALL\r\n$%d\r\n%s\r\n", key.length(), key)
              .getBytes(US_ASCII);
      case HTTP ->
          "GET /v1/records/%s HTTP/1.1\r\nHost: localhost\r\n\r\n"
              .formatted(key)
              .getBytes(US_ASCII);
    };
  }

  private static byte[] encodeFrame(Frame frame) {
    ByteBuf output = Unpooled.buffer();
    Frames.write(output, frame);
    return ByteBufUtil.getBytes(output);
  }
}
