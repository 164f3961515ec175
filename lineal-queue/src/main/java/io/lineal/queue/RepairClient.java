package io.lineal.queue;

import static java.util.Objects.requireNonNull;

import io.lineal.net.HostPort;
import io.lineal.net.HostResolver;
import io.lineal.queue.MetadataEncoding.Decoder;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.Inventory;
import io.lineal.queue.journal.Inventory.EntryRange;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.security.NodeTls;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads from one queue node's {@link RepairServer}. Methods block. */
final class RepairClient {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(10);
  private static final int VERDICT_TIMEOUT_MILLIS = 5 * RepairServer.TIMEOUT_MILLIS;

  private final QueueNodeAddress node;
  private final QueueNodeIdentity expected;
  private final @Nullable NodeTls tls;
  private final CopyStepSize stepSize = new CopyStepSize();

  RepairClient(QueueNodeAddress node, SiteIdentity site, @Nullable NodeTls tls) {
    this.tls = tls;
    this.node = node;
    this.expected = new QueueNodeIdentity(site, node.getQueueNodeId());
  }

  /** Returns the node's site, with the queue ID if the node knows it. */
  SiteIdentity fetchSite() throws IOException {
    try (Response response = openResponse(createRequest(RepairServer.HEALTH_REQUEST))) {
      return response.identity().site();
    }
  }

  PeerStatus fetchStatus() throws IOException {
    return sendRequest(createRequest(RepairServer.STATUS_REQUEST), PeerStatus::read);
  }

  QueueNodeBuild fetchBuild() throws IOException {
    return sendRequest(createRequest(RepairServer.BUILD_REQUEST), QueueNodeBuild::read);
  }

  ZooKeeperImage fetchZooKeeperImage() throws IOException {
    return sendRequest(createRequest(RepairServer.ZOOKEEPER_IMAGE_REQUEST), ZooKeeperImage::read);
  }

  /** Q5: asks the node to record {@code diskId} as the disk of {@code queueNodeId}. */
  void registerDisk(String queueNodeId, long diskId) throws IOException {
    byte[] request =
        MetadataEncoding.encode(
            RepairServer.VERSION,
            expected,
            (output, receiver) -> {
              output.writeByte(RepairServer.REGISTRATION_REQUEST);
              output.write(receiver.encode());
              output.writeUTF(queueNodeId);
              output.writeLong(diskId);
            });
    openResponse(request).close();
  }

  /** Q5: see {@link StartValidator#validateClaim}. */
  StartClaim.Verdict claimStart(StartClaim claim, List<String> unreachedQueueNodeIds)
      throws IOException {
    byte[] request =
        MetadataEncoding.encode(
            RepairServer.VERSION,
            expected,
            (output, receiver) -> {
              output.writeByte(RepairServer.START_CLAIM_REQUEST);
              output.write(receiver.encode());
              claim.write(output);
              MetadataEncoding.writeList(output, unreachedQueueNodeIds, DataOutput::writeUTF);
            });
    try (Response response = openResponse(request)) {
      response.connection().setReadTimeout(VERDICT_TIMEOUT_MILLIS);
      return StartClaim.Verdict.valueOf(response.connection().getInput().readUTF());
    } catch (IllegalArgumentException e) {
      throw new IOException("queue node " + this + " has sent an unknown verdict", e);
    }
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

  private long storeEntries(EntryRange range, DataInput input, LedgerStore store)
      throws IOException {
    CompletableFuture<?> step = CompletableFuture.completedFuture(null);
    long stepBytes = 0;
    for (long entryId = range.firstEntryId(); entryId < range.endEntryId(); entryId++) {
      byte[] payload = MetadataEncoding.readBytes(input, LedgerStore.MAX_PAYLOAD_BYTES);
      EntryAddress address = new EntryAddress(range.ledgerId(), entryId);
      step = CompletableFuture.allOf(step, store.addCopy(address, ByteBuffer.wrap(payload)));
      stepBytes += payload.length;
      if (stepBytes >= stepSize.getBytes() || entryId == range.endEntryId() - 1) {
        long startNanos = System.nanoTime();
        new Deadline("storing copied entries", STORE_TIMEOUT).await(step);
        stepSize.recordStep(stepBytes, System.nanoTime() - startNanos);
        stepBytes = 0;
      }
    }
    return range.endEntryId() - range.firstEntryId();
  }

  private static byte[] createRequest(int type) {
    return new byte[] {RepairServer.VERSION, (byte) type};
  }

  private static byte[] createEntriesRequest(EntryRange range) throws IOException {
    return MetadataEncoding.encode(
        RepairServer.VERSION,
        range,
        (output, value) -> {
          output.writeByte(RepairServer.ENTRIES_REQUEST);
          PeerStatus.writeRange(output, value);
        });
  }

  private <T> T sendRequest(byte[] request, Decoder<T> decoder) throws IOException {
    try (Response response = openResponse(request)) {
      return decoder.read(response.connection().getInput());
    }
  }

  /**
   * Sends a request without arguments, on {@code previous} if that still leads to the node. Returns
   * the connection that has the body of the response, and closes any other.
   */
  RepairConnection sendPoll(int requestType, @Nullable RepairConnection previous)
      throws IOException {
    byte[] request = createRequest(requestType);
    if (previous != null) {
      try {
        if (resolveAddresses().contains(previous.getAddress())) {
          return openResponse(previous, request).connection();
        }
      } catch (SocketTimeoutException e) {
        throw e; // A second attempt would double the delay that a frozen node causes.
      } catch (IOException _) {
        // The node may have restarted, or closed the idle connection.
      }
      previous.close();
    }
    return openResponse(request).connection();
  }

  private List<InetAddress> resolveAddresses() throws IOException {
    return new Deadline("the lookup of " + node.host(), LOOKUP_TIMEOUT)
        .await(HostResolver.SYSTEM.resolveHost(node.host()));
  }

  /** Q4: tries each address of the node's name, until the expected node answers. */
  private Response openResponse(byte[] request) throws IOException {
    IOException failure = null;
    for (InetAddress address : resolveAddresses()) {
      try {
        Response response = openResponse(new RepairConnection(node, address, tls), request);
        HostResolver.SYSTEM.markAddressVerified(node.host(), address);
        return response;
      } catch (IOException e) {
        failure = failure instanceof QueueNodeIdentity.MismatchException ? failure : e;
      }
    }
    throw requireNonNull(failure);
  }

  /** Closes {@code connection} unless the expected node answers on it. */
  private Response openResponse(RepairConnection connection, byte[] request) throws IOException {
    try {
      QueueNodeIdentity actual = connection.sendRequest(request);
      expected.checkMatch(actual, "address " + connection.getAddress().getHostAddress());
      return new Response(connection, actual);
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  @Override
  public String toString() {
    return new HostPort(node.host(), node.repairPort()).toString();
  }

  private record Response(RepairConnection connection, QueueNodeIdentity identity)
      implements AutoCloseable {
    @Override
    public void close() {
      connection.close();
    }
  }
}
