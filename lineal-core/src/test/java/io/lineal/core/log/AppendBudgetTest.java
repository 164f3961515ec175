package io.lineal.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S6, O3: the imports have exceeded the limit that a standby has set. */
final class AppendBudgetTest {
  private static final int COPY_BYTES = 1000;
  private static final int CREDIT_BYTES = 10 * COPY_BYTES;
  private static final int IMPORT_BYTES = 50 * COPY_BYTES;

  private final AppendBudget budget = new AppendBudget(/* maxCopyBytes= */ CREDIT_BYTES);

  @BeforeEach
  void exceedAllowedBytes() {
    budget.addImportBytes(IMPORT_BYTES);
    budget.setAllowedBytes(0);
    assertThat(budget.hasWriteCapacity()).isFalse();
  }

  @Test
  void recordCopiesStopAtTheirCredit() {
    assertThat(addAllAdmittedCopies()).isEqualTo(CREDIT_BYTES);

    budget.setAllowedBytes(0);

    assertThat(addAllAdmittedCopies()).isZero();
  }

  @Test
  void recordCopiesTakeHalfOfAnIncreaseOfTheLimit() {
    addAllAdmittedCopies();

    budget.setAllowedBytes(8 * COPY_BYTES);

    assertThat(addAllAdmittedCopies()).isEqualTo(4 * COPY_BYTES);
  }

  @Test
  void endOfTheThrottleRestoresTheCredit() {
    addAllAdmittedCopies();

    budget.setAllowedBytes(Long.MAX_VALUE);
    budget.setAllowedBytes(0);

    assertThat(addAllAdmittedCopies()).isEqualTo(CREDIT_BYTES);
  }

  /** Returns the size of the copies that were added. */
  private int addAllAdmittedCopies() {
    int byteCount = 0;
    while (budget.tryAdmitRecordCopy(COPY_BYTES)) {
      budget.addImportBytes(COPY_BYTES);
      byteCount += COPY_BYTES;
    }
    return byteCount;
  }
}
