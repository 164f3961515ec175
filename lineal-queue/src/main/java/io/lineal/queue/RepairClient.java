package io.lineal.queue;

import io.lineal.queue.Encoding.Decoder;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.Inventory;
import io.lineal.queue.journal.Inventory.EntryRange;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.security.NodeTls;
import java.io.BufferedInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads from one queue node's {@link RepairServer}. Methods block. */
final class RepairClient {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(30);

  /** Copies are stored in steps of this size, so that a live append waits behind little. */
  private static final int COPY_STEP_BYTES = 2 << 20;

  private final QueueNodeAddress node;
  private final @Nullable NodeTls tls;

  RepairClient(QueueNodeAddress node, @Nullable NodeTls tls) {
    this.tls = tls;
    this.node = node;
  }

  QueueNodeHealth fetchHealth() throws IOException {
    return sendRequest(createRequest(RepairServer.HEALTH_REQUEST), QueueNodeHealth::read);
  }

  NodeStatus fetchStatus() throws IOException {
    return sendRequest(createRequest(RepairServer.STATUS_REQUEST), NodeStatus::read);
  }

  ZooKeeperImage fetchZooKeeperImage() throws IOException {
    return sendRequest(createRequest(RepairServer.ZOOKEEPER_IMAGE_REQUEST), ZooKeeperImage::read);
  }

  /** Makes {@code store} durably cover {@code inventory}. Returns the number of copied entries. */
  long copyMissing(Inventory inventory, LedgerStore store)
      throws IOException, InterruptedException {
    inventory.trimPoints().forEach(store::trim);
    for (long ledgerId : inventory.fencedLedgerIds()) {
      store.fence(ledgerId);
    }
    long copiedCount = 0;
    for (EntryRange stored : inventory.entries()) {
      for (EntryRange missing : store.findMissing(stored)) {
        copiedCount +=
            sendRequest(createEntriesRequest(missing), in -> storeEntries(missing, in, store));
      }
    }
    return copiedCount;
  }

  private static long storeEntries(EntryRange range, DataInput input, LedgerStore store)
      throws IOException {
    CompletableFuture<?> step = CompletableFuture.completedFuture(null);
    long stepBytes = 0;
    for (long entryId = range.firstEntryId(); entryId < range.endEntryId(); entryId++) {
      byte[] payload = Encoding.readBytes(input, LedgerStore.MAX_PAYLOAD_BYTES);
      EntryAddress address = new EntryAddress(range.ledgerId(), entryId);
      step = CompletableFuture.allOf(step, store.addCopy(address, ByteBuffer.wrap(payload)));
      stepBytes += payload.length;
      if (stepBytes >= COPY_STEP_BYTES || entryId == range.endEntryId() - 1) {
        new Deadline("storing copied entries", STORE_TIMEOUT).await(step);
        stepBytes = 0;
      }
    }
    return range.endEntryId() - range.firstEntryId();
  }

  private static byte[] createRequest(int type) {
    return new byte[] {RepairServer.VERSION, (byte) type};
  }

  private static byte[] createEntriesRequest(EntryRange range) throws IOException {
    return Encoding.encode(
        RepairServer.VERSION,
        range,
        (output, value) -> {
          output.writeByte(RepairServer.ENTRIES_REQUEST);
          NodeStatus.writeRange(output, value);
        });
  }

  private <T> T sendRequest(byte[] request, Decoder<T> decoder) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(node.host(), node.repairPort()), RepairServer.TIMEOUT_MILLIS);
      socket.setSoTimeout(RepairServer.TIMEOUT_MILLIS);
      Socket stream = tls == null ? socket : tls.wrapClientSocket(socket, node.host());
      stream.getOutputStream().write(request);
      return decoder.read(
          new DataInputStream(new BufferedInputStream(stream.getInputStream(), 64 << 10)));
    }
  }

  @Override
  public String toString() {
    return node.host() + ":" + node.repairPort();
  }
}
