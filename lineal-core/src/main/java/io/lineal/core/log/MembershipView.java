package io.lineal.core.log;

import io.lineal.core.format.Membership;

/** Read access to a leader's membership. */
public interface MembershipView {
  /** Returns the membership of the last applied entry, which no failover can undo. */
  Membership getCommitted();

  /** Returns the membership of the next entry. A change that is added now commits under it. */
  Membership getPending();

  /** Returns true if a change of the membership has been added to the log, and not applied yet. */
  boolean isChangePending();
}
