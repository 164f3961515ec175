package io.lineal.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final int REBUILD_COUNT = 21;

  @Test
  void purgesLeaveVersionsForRebuilds() {
    Membership membership = Membership.createInitial(0, SiteSet.of(List.of(0, 1, 2)));
    while (purgeOnce(membership).hasVersionsLeftForPurge()) {
      membership = purgeOnce(membership);
    }
    Member member = membership.getMember(1);
    Member rebuilt =
        new Member(
            REBUILD_COUNT,
            member.logId(),
            member.revision(),
            member.phase(),
            member.drain(),
            member.restorePhase(),
            member.takeover());

    assertThat(membership.purge().completed().number()).isEqualTo(1000);
    assertThat(membership.withMember(1, rebuilt).hasVersionsLeft()).isTrue();
  }

  /** Completes a round that raises the floor by the maximum. */
  private static Membership purgeOnce(Membership membership) {
    PurgeRound last = membership.purge().completed();
    long offset = last.versionOffset() + Membership.VERSION_STEP / 4;
    PurgeRound next = new PurgeRound(last.number() + 1, offset, offset, last.horizon(), last.end());
    return membership.withPurge(membership.purge().startRound(next).completeRound());
  }
}
