package io.lineal.queue;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.lineal.net.Dialer;
import io.lineal.net.HostPort;
import io.lineal.net.HostResolver;
import io.lineal.security.CertificateHosts;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.server.quorum.AuthenticatedQuorumPeer;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Q4: a ZooKeeper peer that resolves its peers' names anew for each connection, and checks their
 * identities. ZooKeeper itself takes whoever accepts a connection for the server that it dialed.
 */
final class ZooKeeperPeer extends AuthenticatedQuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperPeer.class);

  private final Supplier<QueueNodeIdentity> identity;
  private final Map<String, Long> diskIds;
  private final ZooKeeperStorage storage;

  ZooKeeperPeer(
      Supplier<QueueNodeIdentity> identity, Map<String, Long> diskIds, ZooKeeperStorage storage)
      throws IOException {
    this.identity = identity;
    this.diskIds = diskIds;
    this.storage = storage;
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    storage.saveEpoch(
        checkpoint -> checkpoint.withCurrentEpoch(epoch), () -> super.setCurrentEpoch(epoch));
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    storage.saveEpoch(
        checkpoint -> checkpoint.withAcceptedEpoch(epoch), () -> super.setAcceptedEpoch(epoch));
  }

  @Override
  public void initialize() {
    setAuthentication(
        this::acceptPeer,
        (socket, queueNodeId) ->
            verifyPeer(socket, queueNodeId, getServer(queueNodeId).quorumDialer));
  }

  /** The election calls this under a lock, which a slow lookup would hold. */
  @Override
  public void recreateSocketAddresses(long serverId) {}

  @Override
  public QuorumCnxManager createCnxnManager() {
    return new QuorumCnxManager(
        this,
        getMyId(),
        getView(),
        this::acceptPeer,
        (socket, queueNodeId) ->
            verifyPeer(socket, queueNodeId, getServer(queueNodeId).electionDialer),
        getTickTime() * getSyncLimit(),
        /* listenOnAllIPs= */ false,
        quorumCnxnThreadsSize,
        /* quorumSaslAuthEnabled= */ false) {
      // This has a thread of its own. The reported address may be the peer's listen address.
      @Override
      public void initiateConnection(MultipleAddresses reported, Long serverId) {
        if (getView().get(serverId) instanceof RemoteServer server) {
          resolveAddress(server.electionDialer)
              .ifPresent(address -> super.initiateConnection(address, serverId));
        }
      }
    };
  }

  private RemoteServer getServer(String queueNodeId) {
    return (RemoteServer)
        getView().values().stream()
            .filter(server -> queueNodeId.equals(server.hostname))
            .findAny()
            .orElseThrow();
  }

  /** Sends the identity that this peer expects, and compares the answer with it. */
  private void verifyPeer(Socket socket, String queueNodeId, Dialer dialer) throws IOException {
    // ZooKeeper dials an address without a name, so its handshake cannot check the host.
    if (socket instanceof SSLSocket secured) {
      CertificateHosts.checkHost(
          (X509Certificate) secured.getSession().getPeerCertificates()[0],
          dialer.getTarget().host());
    }
    QueueNodeIdentity expected = new QueueNodeIdentity(identity.get().site(), queueNodeId);
    socket.getOutputStream().write(expected.encode());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    expected.checkMatch(
        QueueNodeIdentity.read(input), "address " + socket.getInetAddress().getHostAddress());
    dialer.markAddressVerified();
    verifyDiskIds(socket, input);
  }

  private void acceptPeer(Socket socket, DataInputStream input) throws IOException {
    QueueNodeIdentity expected = QueueNodeIdentity.read(input);
    QueueNodeIdentity own = identity.get();
    socket.getOutputStream().write(own.encode());
    expected.checkMatch(own, "this address");
    verifyDiskIds(socket, input);
  }

  /**
   * Exchanges the disk IDs with a peer, and throws if they differ. All peers of a quorum so agree
   * on every disk, and none counts the vote of a superseded one (Q5).
   */
  private void verifyDiskIds(Socket socket, DataInputStream input) throws IOException {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    MetadataEncoding.writeNumbers(output, diskIds);
    socket.getOutputStream().write(output.toByteArray());
    Map<String, Long> reportedIds = MetadataEncoding.readNumbers(input);
    if (!reportedIds.equals(diskIds)) {
      throw new QueueNodeIdentity.MismatchException(
          "the peer has the disk IDs " + reportedIds + "; expected " + diskIds);
    }
  }

  /**
   * The result has no name, because every peer resolves the names in the votes that it receives.
   */
  private static Optional<MultipleAddresses> resolveAddress(Dialer dialer) {
    try {
      return Optional.of(new MultipleAddresses(removeName(dialer.resolveNextAddress().join())));
    } catch (CompletionException | UnknownHostException e) {
      LOG.debug("Cannot resolve {}", dialer.getTarget(), e);
      return Optional.empty();
    }
  }

  static InetSocketAddress removeName(InetSocketAddress address) throws UnknownHostException {
    return new InetSocketAddress(
        InetAddress.getByAddress(address.getAddress().getAddress()), address.getPort());
  }

  /** Another member of the quorum. Its addresses are placeholders until it is dialed. */
  static final class RemoteServer extends QuorumServer {
    private final Dialer quorumDialer;
    private final Dialer electionDialer;

    RemoteServer(long serverId, QueueNodeAddress node, LearnerType type) {
      super(
          serverId,
          createPlaceholder(node.quorumPort()),
          createPlaceholder(node.electionPort()),
          type);
      // ZooKeeper passes this field to the handshake.
      hostname = node.getQueueNodeId();
      quorumDialer = new Dialer(HostResolver.SYSTEM, new HostPort(node.host(), node.quorumPort()));
      electionDialer =
          new Dialer(HostResolver.SYSTEM, new HostPort(node.host(), node.electionPort()));
    }

    /** A learner calls this before it connects to its leader. */
    @Override
    public void recreateSocketAddresses() {
      resolveAddress(quorumDialer).ifPresent(address -> addr = address);
    }

    /** Peers can parse this address without a lookup, and no socket can connect to it. */
    private static InetSocketAddress createPlaceholder(int port) {
      return InetSocketAddress.createUnresolved("0.0.0.0", port);
    }
  }
}
