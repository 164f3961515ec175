package io.lineal.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class PlainRecordWriterTest {
  private static final String PLAIN_CHARACTERS = "az09 /{}:,'~";
  private static final String SPECIAL_CHARACTERS = "\"\\\n\0é";

  private final Random random = new Random(1);

  @Test
  void recordIsEncodedAsByTheGeneratorUnlessItHasASpecialCharacter() {
    int plainCount = 0;
    for (int index = 0; index < 2000; index++) {
      String key = "k" + drawText();
      String site = drawText();
      long version = random.nextLong(1, Long.MAX_VALUE);
      Map<String, String> fields = new TreeMap<>();
      for (int fieldCount = random.nextInt(1, 5); fields.size() < fieldCount; ) {
        fields.put(drawText(), drawText());
      }

      byte[] json = PlainRecordWriter.tryEncodeRecord(createRecord(key, version, fields), site);

      if ((key + site + fields).chars().anyMatch(code -> SPECIAL_CHARACTERS.indexOf(code) >= 0)) {
        assertThat(json).isNull();
      } else {
        plainCount++;
        assertThat(json)
            .isEqualTo(
                Json.writeObject(
                    generator -> {
                      generator.writeStringField("key", key);
                      generator.writeNumberField("version", version);
                      generator.writeStringField("master_site", site);
                      generator.writeObjectField("fields", fields);
                    }));
      }
    }
    assertThat(plainCount).isBetween(500, 1500);
  }

  private String drawText() {
    StringBuilder text = new StringBuilder();
    for (int length = random.nextInt(20); text.length() < length; ) {
      String characters = random.nextInt(100) == 0 ? SPECIAL_CHARACTERS : PLAIN_CHARACTERS;
      text.append(characters.charAt(random.nextInt(characters.length())));
    }
    return text.toString();
  }

  private static VersionedRecord createRecord(
      String key, long version, Map<String, String> fields) {
    FieldsBuilder builder = new FieldsBuilder();
    fields.forEach((name, value) -> builder.set(name.getBytes(UTF_8), value.getBytes(UTF_8)));
    byte[] encodedFields = builder.build();
    byte[] encoding = new byte[RecordFormat.HEADER_BYTES + encodedFields.length];
    ByteBuffer.wrap(encoding).put(RecordFormat.HEADER_BYTES, encodedFields);
    RecordFormat.setState(encoding, version, 0, true);
    return new VersionedRecord(Key.of(key), encoding);
  }
}
