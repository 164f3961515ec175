package io.lineal.core.membership;

import io.lineal.core.format.InsertTable;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.log.Appender;
import io.lineal.core.log.MembershipView;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The only writer of a leader's membership. */
public final class MembershipController implements MembershipView {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipController.class);

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final Appender appender;
  private Runnable changeListener = () -> {};
  private int pendingChangeCount;

  public MembershipController(ReplicaView replica, Appender appender) {
    this.replica = replica;
    this.runtime = replica.runtime();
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

  @Override
  public boolean isChangePending() {
    return pendingChangeCount > 0;
  }

  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns this site's entry in the pending membership. */
  Member getOwnMember() {
    return getPending().getMember(runtime.getSite());
  }

  void setOwnMember(Member member) {
    LOGGER.info(
        "Partition {} changes its site's state: phase {}, incarnation {}, drain {}, restore {}",
        runtime.settings().partition(),
        member.phase(),
        member.incarnation(),
        member.drain(),
        member.restorePhase());
    update(pending -> pending.withMember(runtime.getSite(), member));
  }

  void updateInsertTable(UnaryOperator<InsertTable> change) {
    long floorMillis = replica.state().getKeyedResults().getFloor().computeForInsertMove();
    update(
        pending ->
            pending
                .withInsertTable(change.apply(pending.insertTable()))
                .raiseKeyFloor(floorMillis));
  }

  /** Logs the result of {@code change}, if it differs, with or after the changes added so far. */
  void update(UnaryOperator<Membership> change) {
    Membership changed = change.apply(getPending());
    if (!changed.equals(getPending())) {
      appender.setMembership(changed);
      pendingChangeCount++;
      appender.addBarrier(() -> pendingChangeCount--);
      changeListener.run();
    }
  }
}
