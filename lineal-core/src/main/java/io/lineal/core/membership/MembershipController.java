package io.lineal.core.membership;

import io.lineal.core.format.InsertTable;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.log.Appender;
import io.lineal.core.log.MembershipView;
import io.lineal.core.partition.Host;
import io.lineal.core.partition.ReplicaView;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The only writer of a leader's membership. */
public final class MembershipController implements MembershipView {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipController.class);

  private final ReplicaView replica;
  private final Host host;
  private final Appender appender;
  private Runnable changeListener = () -> {};

  public MembershipController(ReplicaView replica, Appender appender) {
    this.replica = replica;
    this.host = replica.host();
    this.appender = appender;
  }

  @Override
  public Membership getCommitted() {
    return replica.state().getMembership();
  }

  @Override
  public Membership getPending() {
    return appender.getMembership();
  }

  /**
   * Logs {@code leaseNanos}, which tells a later leader how long to wait for this one's lease (F3).
   */
  public void setLeaseNanos(long leaseNanos) {
    update(pending -> pending.withLeaseNanos(leaseNanos));
  }

  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns this site's entry in the pending membership. */
  Member getOwnMember() {
    return getPending().getMember(host.getSite());
  }

  void setOwnMember(Member member) {
    LOGGER.info(
        "Partition {} changes its site's state: phase {}, incarnation {}, drain {}, restore {}",
        host.settings().partition(),
        member.phase(),
        member.incarnation(),
        member.drain(),
        member.restorePhase());
    update(pending -> pending.withMember(host.getSite(), member));
  }

  void updateInsertTable(UnaryOperator<InsertTable> change) {
    update(pending -> pending.withInsertTable(change.apply(pending.insertTable())));
  }

  /** Logs the result of {@code change}, if it differs, with or after the changes added so far. */
  void update(UnaryOperator<Membership> change) {
    Membership changed = change.apply(getPending());
    if (!changed.equals(getPending())) {
      appender.setMembership(changed);
      changeListener.run();
    }
  }
}
