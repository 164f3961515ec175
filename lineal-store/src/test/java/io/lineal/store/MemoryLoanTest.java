package io.lineal.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class MemoryLoanTest {
  private static final long SHARE_BYTES = 1_000_000_000;

  private final AtomicLong offeredBytes = new AtomicLong();
  private final MemoryLoan leader = new MemoryLoan(offeredBytes);
  private final MemoryLoan standby = new MemoryLoan(offeredBytes);

  MemoryLoanTest() {
    leader.setLeading(true);
  }

  @Test
  void leaderBorrowsOnlyWhileItsCacheIsFull() {
    adjustLoans(false);
    assertThat(leader.getBorrowedBytes()).isZero();
    assertThat(standby.getBorrowedBytes()).isGreaterThan(-SHARE_BYTES / 100);

    adjustLoans(true);
    assertThat(leader.getBorrowedBytes()).isEqualTo(230_000_000);
    assertThat(standby.getBorrowedBytes()).isEqualTo(-230_000_000);
  }

  @Test
  void promotedStandbyGetsItsMemoryBack() {
    adjustLoans(true);

    standby.setLeading(true);
    adjustLoans(true);

    assertThat(leader.getBorrowedBytes()).isZero();
    assertThat(standby.getBorrowedBytes()).isZero();
  }

  @Test
  void loanOfAClosedStoreIsRepaid() {
    adjustLoans(true);

    standby.cancel();
    for (int step = 0; step < 1000; step++) {
      leader.adjust(SHARE_BYTES, true);
    }

    assertThat(leader.getBorrowedBytes()).isZero();
  }

  /** Also checks that the stores never exceed their shares by 1% of one. */
  private void adjustLoans(boolean isCacheFull) {
    for (int step = 0; step < 1000; step++) {
      for (MemoryLoan loan : List.of(leader, standby)) {
        loan.adjust(SHARE_BYTES, isCacheFull);
        assertThat(leader.getBorrowedBytes() + standby.getBorrowedBytes())
            .isLessThan(SHARE_BYTES / 100);
      }
    }
  }
}
