package io.lineal.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.WorkloadFile;
import io.lineal.protocol.Key;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CounterCheckerTest {
  @ParameterizedTest
  @CsvSource({"1, 2, 3, 0", "2, 1, 3, 0", "1, 1, 2, 1", "1, 2, 2, 1", "1, 3, 3, 1", "1, 2, 4, 1"})
  void checksTwoConcurrentIncrementsAndALaterOne(
      long first, long second, long third, long expectedViolationCount) throws IOException {
    Violations violations = new Violations(new KeySpace(WorkloadFile.readPeak().record()));
    CounterChecker checker = new CounterChecker(Key.of("counter"), violations);
    int firstMinValue = checker.registerIncrement();
    int secondMinValue = checker.registerIncrement();
    checker.registerIncrement();
    checker.recordRefusal();

    checker.checkValue(first, firstMinValue);
    checker.checkValue(second, secondMinValue);
    checker.checkValue(third, checker.registerIncrement());

    assertThat(violations.getCount()).isEqualTo(expectedViolationCount);
  }
}
