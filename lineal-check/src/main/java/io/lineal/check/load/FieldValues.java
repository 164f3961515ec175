package io.lineal.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.check.history.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Converts between call IDs and field values. A value is the ID and a padding derived from it. */
final class FieldValues {
  /** The field whose values are large, so that few writes fill a log. */
  static final String LARGE_FIELD = "profile";

  private static final int LARGE_PADDING_LENGTH = 2000;
  private static final int SMALL_PADDING_LENGTH = 16;

  private FieldValues() {}

  static Map<String, String> createValues(long callId, List<String> fields) {
    return fields.stream()
        .collect(Collectors.toMap(field -> field, field -> createValue(callId, field)));
  }

  static Map<String, Long> parseValues(Map<String, String> values) {
    Map<String, Long> callIds = new HashMap<>();
    values.forEach((field, value) -> callIds.put(field.intern(), parseValue(field, value)));
    return callIds;
  }

  private static String createValue(long callId, String field) {
    byte[] padding =
        new byte[field.equals(LARGE_FIELD) ? LARGE_PADDING_LENGTH : SMALL_PADDING_LENGTH];
    new SplittableRandom(callId + field.hashCode()).nextBytes(padding);
    for (int index = 0; index < padding.length; index++) {
      padding[index] = (byte) ('a' + (padding[index] & 0xf));
    }
    return callId + ":" + new String(padding, UTF_8);
  }

  private static long parseValue(String field, String value) {
    try {
      long callId = Long.parseLong(value, 0, Math.max(0, value.indexOf(':')), 10);
      return value.equals(createValue(callId, field)) ? callId : Response.CORRUPT_VALUE;
    } catch (NumberFormatException e) {
      return Response.CORRUPT_VALUE;
    }
  }
}
