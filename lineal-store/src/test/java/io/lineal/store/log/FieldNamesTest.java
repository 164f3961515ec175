package io.lineal.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.ByteSink;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.RecordFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FieldNamesTest {
  private final FieldNames names = new FieldNames();

  @Test
  void recordWithNameBeyondTheTableHasNoMask() {
    byte[] full = createRecord(IntStream.range(0, 62));
    long mask = names.updateMask(FieldNames.NO_FIELDS, full, 0);
    byte[] other = createRecord(IntStream.of(3, 62));

    assertThat(names.createOutline(mask)).isEqualTo(full);
    assertThat(names.updateMask(mask, other, 0)).isEqualTo(FieldNames.UNKNOWN);
    assertThat(names.updateMask(FieldNames.UNKNOWN, full, 0)).isEqualTo(FieldNames.UNKNOWN);
  }

  private static byte[] createRecord(IntStream numbers) {
    FieldsBuilder fields = new FieldsBuilder();
    numbers.forEach(number -> fields.set(("field" + number).getBytes(UTF_8), Bytes.EMPTY));
    return new ByteSink(0).put(new byte[RecordFormat.HEADER_BYTES]).put(fields.build()).finish();
  }
}
