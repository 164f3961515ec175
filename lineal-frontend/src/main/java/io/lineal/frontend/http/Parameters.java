package io.lineal.frontend.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldNameList;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The query parameters of a request. Each character of a value stands for one byte. */
record Parameters(Map<String, List<String>> values, String rawQuery) {
  private static final Pattern ENCODED_COMMA = Pattern.compile("(^|&)fields=[^&]*%2[cC]");
  private static final Pattern PLUS_IN_ALIAS = Pattern.compile("(^|&)(remove_)?alias=[^&+]*\\+");

  static final List<String> READ_NAMES =
      List.of("consistency", "min_version", "fields", "timeout_ms", "encoding", "name_encoding");

  /** A misspelled parameter is an error, because ignoring it could weaken a guarantee. */
  void checkNames(List<String> allowedNames) {
    for (String name : values.keySet()) {
      if (!allowedNames.contains(name)) {
        throw createProblem("unknown parameter '" + name + "'; expected one of " + allowedNames);
      }
    }
  }

  @Nullable String getText(String name) {
    List<String> occurrences = values.get(name);
    if (occurrences != null && occurrences.size() > 1) {
      throw createProblem("parameter " + name + " is repeated; expected one value");
    }
    return occurrences == null ? null : occurrences.getFirst();
  }

  /** Returns the values of a repeatable parameter that names aliases. */
  List<String> getAliases(String name) {
    List<String> occurrences = values.get(name);
    // A form encoder means a space by it, and a typed e-mail address a plus sign.
    if (occurrences != null && PLUS_IN_ALIAS.matcher(rawQuery).find()) {
      throw createProblem("an alias has an ambiguous '+'; expected %2B, or %20 for a space");
    }
    return occurrences == null
        ? List.of()
        : occurrences.stream().map(Parameters::decodeUtf8).toList();
  }

  /** Decodes {@code bytes}, which has one character for each byte. */
  static String decodeUtf8(String bytes) {
    return new String(bytes.getBytes(ISO_8859_1), UTF_8);
  }

  long getNumber(String name, long defaultValue, long min, long max) {
    String text = getText(name);
    if (text == null) {
      return defaultValue;
    }
    long value = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
    if (value < min || value > max) {
      throw createProblem(
          String.format(
              Locale.ROOT, "%s is '%s'; expected an integer from %d to %d", name, text, min, max));
    }
    return value;
  }

  <E extends Enum<E>> E getChoice(String name, E defaultValue) {
    String text = getText(name);
    if (text == null) {
      return defaultValue;
    }
    E[] choices = defaultValue.getDeclaringClass().getEnumConstants();
    for (E choice : choices) {
      if (choice.name().equalsIgnoreCase(text)) {
        return choice;
      }
    }
    throw createProblem(
        "%s is '%s'; expected one of %s"
            .formatted(name, text, Arrays.toString(choices).toLowerCase(Locale.ROOT)));
  }

  Duration getTimeout() {
    return Duration.ofMillis(
        getNumber(
            "timeout_ms", Limits.DEFAULT_TIMEOUT.toMillis(), 1, Limits.MAX_TIMEOUT.toMillis()));
  }

  ExpiryChange getExpiryChange() {
    String text = getText("ttl_seconds");
    if (text == null) {
      if (values.containsKey("ttl_if")) {
        throw createProblem("parameter ttl_if needs ttl_seconds");
      }
      return ExpiryChange.DEFAULT;
    }
    long maxSeconds = ExpiryChange.MAX_TIME_TO_LIVE.toSeconds();
    ExpiryChange change =
        switch (text.toLowerCase(Locale.ROOT)) {
          case "never" -> ExpiryChange.NEVER;
          case "keep" -> ExpiryChange.KEEP;
          default ->
              ExpiryChange.after(Duration.ofSeconds(getNumber("ttl_seconds", 0, 1, maxSeconds)));
        };
    return change.onlyIf(getChoice("ttl_if", ExpiryChange.Condition.ALWAYS));
  }

  TextEncoding getValueEncoding() {
    return getChoice("encoding", TextEncoding.UTF8);
  }

  TextEncoding getNameEncoding() {
    return getChoice("name_encoding", TextEncoding.UTF8);
  }

  ReadOptions getReadOptions() {
    if (values.isEmpty()) {
      return ReadOptions.DEFAULT;
    }
    List<byte[]> fieldNames = getFieldNames();
    return new ReadOptions(
        values.containsKey("consistency") ? getChoice("consistency", ReadLevel.LATEST) : null,
        getNumber("min_version", 0, 0, Long.MAX_VALUE),
        hasAmbiguousFields() ? null : fieldNames,
        getTimeout(),
        /* borrowed= */ false);
  }

  /** Returns what completes the selection of fields in a result of {@link #getReadOptions}. */
  UnaryOperator<VersionedRecord> createFieldFilter() {
    if (!hasAmbiguousFields()) {
      return UnaryOperator.identity();
    }
    FieldNameList list =
        new FieldNameList(String.join(",", values.get("fields")).getBytes(ISO_8859_1));
    return record -> record.selectFields(list.findNames(record.createCursor()));
  }

  /** An encoded comma is part of a name, or a separator that the caller's library has encoded. */
  boolean hasAmbiguousFields() {
    return values.containsKey("fields")
        && getNameEncoding() == TextEncoding.UTF8
        && ENCODED_COMMA.matcher(rawQuery).find();
  }

  private @Nullable List<byte[]> getFieldNames() {
    List<String> lists = values.get("fields");
    if (lists == null) {
      return null;
    }
    boolean base64 = getNameEncoding() == TextEncoding.BASE64;
    List<byte[]> names =
        lists.stream()
            .flatMap(list -> Arrays.stream(list.split(",", -1)))
            .map(
                name ->
                    base64 ? TextEncoding.BASE64.decode(name, "fields") : name.getBytes(ISO_8859_1))
            .toList();
    if (names.size() > Limits.MAX_FIELD_COUNT) {
      throw createProblem(
          String.format(
              Locale.ROOT,
              "fields has %d names; the limit is %d",
              names.size(),
              Limits.MAX_FIELD_COUNT));
    }
    return names;
  }

  static Problem createProblem(String detail) {
    return Problem.ofBadRequest("invalid_parameter", detail);
  }
}
