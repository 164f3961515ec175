package io.lineal.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.ByteSink;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.RecordFormat;
import java.util.Random;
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

  /** Short alphabets give names that share 8 bytes, end in zeros, or are prefixes of others. */
  @Test
  void outlineHasTheNamesOfItsRecord() {
    Random random = new Random(1);
    byte[] alphabet = {0, 1, -1};
    for (int table = 0; table < 200; table++) {
      FieldNames tableNames = new FieldNames();
      for (int count = 0; count < 12; count++) {
        FieldsBuilder fields = new FieldsBuilder();
        for (int field = 0; field < 5; field++) {
          byte[] name = new byte[random.nextInt(1, 12)];
          name[random.nextInt(name.length)] = alphabet[random.nextInt(alphabet.length)];
          fields.set(name, Bytes.EMPTY);
        }
        byte[] record =
            RecordFormat.withOnlyFields(new byte[RecordFormat.HEADER_BYTES], fields.build());

        long mask = tableNames.updateMask(FieldNames.NO_FIELDS, record, 0);

        assertThat(tableNames.createOutline(mask)).isEqualTo(record);
        assertThat(tableNames.updateMask(mask, record, 0)).isEqualTo(mask);
      }
    }
  }

  private static byte[] createRecord(IntStream numbers) {
    FieldsBuilder fields = new FieldsBuilder();
    numbers.forEach(number -> fields.set(("field" + number).getBytes(UTF_8), Bytes.EMPTY));
    return new ByteSink(0).put(new byte[RecordFormat.HEADER_BYTES]).put(fields.build()).finish();
  }
}
