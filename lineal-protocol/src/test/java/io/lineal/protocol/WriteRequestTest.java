package io.lineal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteRequestTest {
  /** T3, G7: a purge can make a condition on version 0 hold again at a tombstone. */
  @ParameterizedTest
  @CsvSource({
    "0, 2, true, true",
    "0, 2, false, false",
    "1, 2, false, true",
    "2, 2, true, false",
    "2, 0, false, false",
    "-1, 2, true, false"
  })
  void conditionIsObsoleteOnlyIfItCannotHoldAgain(
      long condition, long version, boolean present, boolean expected) {
    byte[] header = RecordFormat.createHeader(version, 0);
    RecordFormat.setState(header, version, 0, present);
    WriteRequest write =
        new WriteRequest(
            /* requestId= */ 0,
            Key.of("key"),
            /* deadlineNanos= */ 0,
            /* writeId= */ 1,
            Operation.DELETE,
            Bytes.EMPTY,
            condition,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER);

    assertThat(write.isObsoleteAt(header)).isEqualTo(expected);
  }
}
