package io.lineal.queue;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.auth.ServerAuthenticationProvider;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Q4: closes a session that was meant for another queue node. A client names the node that it
 * expects in ZooKeeper's authentication packet, which precedes its requests. ZooKeeper instantiates
 * this class by reflection.
 */
public final class ZooKeeperClientCheck extends ServerAuthenticationProvider {
  static final String SCHEME = "lineal";

  /** Carries a node's identity to the check, of which a process has only one instance. */
  static class Database extends ZKDatabase {
    private final Supplier<QueueNodeIdentity> identity;

    Database(FileTxnSnapLog files, Supplier<QueueNodeIdentity> identity) {
      super(files);
      this.identity = identity;
    }
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public Code handleAuthentication(ServerObjs server, byte[] data) {
    Database database = (Database) server.getZks().getZKDatabase();
    try {
      QueueNodeIdentity expected = QueueNodeIdentity.read(ByteStreams.newDataInput(data));
      expected.checkMatch(database.identity.get(), "this address");
      SiteRecord stored = QueueMetadata.findSite(database.getDataTree());
      UUID queueId = expected.site().queueId();
      return queueId == null || (stored != null && queueId.equals(stored.queueId()))
          ? Code.OK
          : Code.AUTHFAILED;
    } catch (IOException e) {
      return Code.AUTHFAILED;
    }
  }

  /** No ACL uses this scheme. */
  @Override
  public boolean matches(ServerObjs server, MatchValues values) {
    return false;
  }

  @Override
  public boolean isAuthenticated() {
    return false;
  }

  @Override
  public boolean isValid(String id) {
    return false;
  }
}
