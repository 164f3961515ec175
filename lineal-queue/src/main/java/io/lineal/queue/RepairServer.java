package io.lineal.queue;

import io.lineal.protocol.Build;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.Inventory.EntryRange;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.security.NodeTls;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.common.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the other queue nodes read this node's state, also before it has caught up. A request is
 * {@code version:1 type:1 arguments}, and its response starts with the {@link QueueNodeIdentity} of
 * this node (Q4). Another request may follow a poll for the health, the status or the key usage;
 * any other type ends its connection. Only a registration or a claim modifies anything.
 */
final class RepairServer {
  static final int VERSION = 3;
  static final int HEALTH_REQUEST = 1;
  static final int STATUS_REQUEST = 2;
  static final int ZOOKEEPER_IMAGE_REQUEST = 3;
  static final int ENTRIES_REQUEST = 4;
  static final int REGISTRATION_REQUEST = 5;
  static final int START_CLAIM_REQUEST = 6;
  static final int BUILD_REQUEST = 7;
  static final int KEY_USAGE_REQUEST = 8;
  static final int TIMEOUT_MILLIS = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(RepairServer.class);
  private static final int MAX_CONNECTION_COUNT = 128;

  /** The health request, which probes outside the queue send, is unchanged since this version. */
  private static final int FIRST_HEALTH_VERSION = 2;

  /** The other connections are reserved, so that pollers cannot block a peer's catch-up. */
  static final int MAX_IDLE_CONNECTION_COUNT = 96;

  private static final int IDLE_TIMEOUT_MILLIS = 10_000;

  private final QueueIdentityFile identity;
  private final DiskRegistry disks;
  private final StartValidator startValidator;
  private final LedgerStore store;
  private final CatchUp catchUp;
  private final Supplier<PeerStatus> status;
  private final BooleanSupplier ready;
  private final Supplier<@Nullable EmbeddedZooKeeper> servingZooKeeper;
  private final @Nullable NodeTls tls;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
  private final Set<Socket> openSockets = ConcurrentHashMap.newKeySet();

  /** A full port closes the oldest of these, so that they cannot exclude a node. */
  private final Queue<Socket> unauthenticatedSockets = new ConcurrentLinkedQueue<>();

  RepairServer(
      QueueIdentityFile identity,
      DiskRegistry disks,
      StartValidator startValidator,
      LedgerStore store,
      CatchUp catchUp,
      Supplier<PeerStatus> status,
      BooleanSupplier ready,
      Supplier<@Nullable EmbeddedZooKeeper> servingZooKeeper,
      @Nullable NodeTls tls) {
    this.identity = identity;
    this.disks = disks;
    this.startValidator = startValidator;
    this.store = store;
    this.catchUp = catchUp;
    this.status = status;
    this.ready = ready;
    this.servingZooKeeper = servingZooKeeper;
    this.tls = tls;
  }

  /** Serves until {@code listener} is closed, which ends this method with an exception. */
  void serve(ServerSocket listener) throws IOException, InterruptedException {
    try {
      while (true) {
        Socket socket = listener.accept();
        openSockets.add(socket);
        if (!connectionPermits.tryAcquire()) {
          IOUtils.closeStream(unauthenticatedSockets.poll());
          connectionPermits.acquire();
        }
        if (tls != null) {
          unauthenticatedSockets.add(socket);
        }
        Thread.ofPlatform().name("queue-repair").daemon().start(() -> serveConnection(socket));
      }
    } finally {
      openSockets.forEach(IOUtils::closeStream);
    }
  }

  QueueNodeHealth getHealth() {
    return new QueueNodeHealth(ready.getAsBoolean() && !store.isFull(), store.getStatistics());
  }

  private void serveConnection(Socket accepted) {
    try (accepted;
        Socket socket = tls == null ? accepted : tls.wrapServerSocket(accepted)) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      if (socket instanceof SSLSocket secured) {
        secured.startHandshake();
        unauthenticatedSockets.remove(accepted);
      }
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 64 << 10));
      for (int version = input.read(); version >= 0; version = input.read()) {
        int type = input.readByte();
        if (type != HEALTH_REQUEST || version != FIRST_HEALTH_VERSION) {
          MetadataEncoding.checkVersion(version, VERSION);
        }
        serveRequest(type, input, output);
        boolean isPoll =
            type == HEALTH_REQUEST || type == STATUS_REQUEST || type == KEY_USAGE_REQUEST;
        if (!isPoll || openSockets.size() > MAX_IDLE_CONNECTION_COUNT) {
          return;
        }
        socket.setSoTimeout(IDLE_TIMEOUT_MILLIS);
      }
    } catch (IOException e) {
      LOG.debug("A request on the repair port failed", e);
    } finally {
      unauthenticatedSockets.remove(accepted);
      openSockets.remove(accepted);
      connectionPermits.release();
    }
  }

  private void serveRequest(int type, DataInputStream input, DataOutputStream output)
      throws IOException {
    output.write(identity.getIdentity().encode());
    switch (type) {
      case HEALTH_REQUEST -> getHealth().write(output);
      case STATUS_REQUEST -> status.get().write(output);
      case ZOOKEEPER_IMAGE_REQUEST -> catchUp.readHistory().createImage().write(output);
      case ENTRIES_REQUEST -> writeEntries(PeerStatus.readRange(input), output);
      case REGISTRATION_REQUEST -> registerDisk(input);
      case START_CLAIM_REQUEST -> validateClaim(input, output);
      case BUILD_REQUEST ->
          new QueueNodeBuild(Build.getVersion(), identity.isMarked()).write(output);
      case KEY_USAGE_REQUEST -> measureKeyUsage().write(output);
      default -> throw new IOException("request type " + type + " is unknown");
    }
    output.flush();
  }

  private KeyUsage measureKeyUsage() throws IOException {
    EmbeddedZooKeeper zooKeeper = servingZooKeeper.get();
    QueueMetadata metadata = zooKeeper == null ? null : zooKeeper.readMetadata();
    if (metadata == null) {
      throw new IOException("the ledger chains are not known yet");
    }
    return KeyUsage.measure(metadata.listDataChains(), store);
  }

  /** The request names its receiver, because the address may have led to another node. */
  private void registerDisk(DataInputStream input) throws IOException {
    QueueNodeIdentity.read(input).checkMatch(identity.getIdentity(), "this address");
    disks.registerDisks(Map.of(input.readUTF(), input.readLong()));
  }

  private void validateClaim(DataInputStream input, DataOutputStream output) throws IOException {
    QueueNodeIdentity.read(input).checkMatch(identity.getIdentity(), "this address");
    StartClaim claim = StartClaim.read(input);
    List<String> unreachedQueueNodeIds = MetadataEncoding.readList(input, DataInput::readUTF);
    output.flush(); // The client allows the verdict a longer timeout than the identity.
    output.writeUTF(startValidator.validateClaim(claim, unreachedQueueNodeIds).name());
  }

  /** Ends the connection early at an entry that is absent, trimmed or corrupt. */
  private void writeEntries(EntryRange range, DataOutputStream output) throws IOException {
    for (long entryId = range.firstEntryId(); entryId < range.endEntryId(); entryId++) {
      ByteBuffer payload = store.read(new EntryAddress(range.ledgerId(), entryId));
      if (payload == null) {
        return;
      }
      output.writeInt(payload.remaining());
      output.write(payload.array(), payload.arrayOffset(), payload.remaining());
    }
  }
}
