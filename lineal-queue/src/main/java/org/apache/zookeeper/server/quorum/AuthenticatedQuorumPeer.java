package org.apache.zookeeper.server.quorum;

import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * A peer whose election and replication connections run a handshake other than SASL. It is in
 * ZooKeeper's package because the fields for that are package-private.
 */
public class AuthenticatedQuorumPeer extends QuorumPeer {
  protected AuthenticatedQuorumPeer() throws SaslException {}

  /** Takes the place of {@link #initialize}, for the connections between leader and learners. */
  protected final void setAuthentication(QuorumAuthServer server, QuorumAuthLearner learner) {
    authServer = server;
    authLearner = learner;
  }
}
