package io.lineal.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/**
 * One table of a TOML file. Keys match in any letter case, and every error is a {@link
 * ConfigException} that names the file, the line and the cause.
 *
 * <p>A scalar reaches its parser as text, so {@code 4} and {@code "4"} are equivalent. A parser
 * refuses a value by throwing {@link IllegalArgumentException}.
 */
public final class TomlSection {
  private static final long MAX_FILE_BYTES = Units.MIB;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final Path file;
  private final String keyPrefix;
  private final int line;
  private final Map<String, Entry> entries = new LinkedHashMap<>();

  private record Entry(Object value, int line) {}

  private TomlSection(Path file, String keyPrefix, int line, @Nullable TomlTable table) {
    this.file = file;
    this.keyPrefix = keyPrefix;
    this.line = line;
    if (table != null) {
      table.entrySet().forEach(item -> addEntry(table, item.getKey(), item.getValue()));
    }
  }

  /** Reads the root table of {@code file}. */
  public static TomlSection read(Path file) {
    String text = readText(file);
    TomlParseResult root = Toml.parse(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
    if (root.hasErrors()) {
      TomlParseError error = root.errors().getFirst();
      throw new ConfigException(
          String.format(
              Locale.ROOT, "%s:%d: %s", file, error.position().line(), error.getMessage()),
          error);
    }
    return new TomlSection(file, "", 1, root);
  }

  /** Returns the keys in lower case. */
  public Set<String> getKeys() {
    return new LinkedHashSet<>(entries.keySet());
  }

  /** Refuses any key that is not one of {@code knownKeys}. */
  public TomlSection checkKeys(String... knownKeys) {
    List<String> expected = List.of(knownKeys);
    entries.forEach(
        (key, entry) -> {
          if (!expected.contains(key)) {
            throw createError(
                entry.line(),
                "unknown key '%s%s'; expected one of %s".formatted(keyPrefix, key, expected));
          }
        });
    return this;
  }

  public <T> T getValue(String key, Function<String, T> parser) {
    return findValue(key, parser)
        .orElseThrow(() -> createError(line, "missing key '%s%s'".formatted(keyPrefix, key)));
  }

  public <T> Optional<T> findValue(String key, Function<String, T> parser) {
    return Optional.ofNullable(entries.get(key)).map(entry -> parseScalar(key, entry, parser));
  }

  /** Returns the elements of the array {@code key}, if it is present. */
  public <T> Optional<List<T>> findValues(String key, Function<String, T> parser) {
    return Optional.ofNullable(entries.get(key))
        .map(
            entry ->
                getElements(key, entry, "an array").stream()
                    .map(element -> parseScalar(key, element, parser))
                    .toList());
  }

  /** Returns the table {@code key}, or an empty one if it is absent. */
  public TomlSection getSection(String key) {
    Entry entry = entries.get(key);
    return entry == null
        ? new TomlSection(file, keyPrefix + key + ".", line, null)
        : createSection(key, entry);
  }

  /** Returns the array of tables {@code key}, or an empty list if it is absent. */
  public List<TomlSection> getSections(String key) {
    Entry entry = entries.get(key);
    return entry == null
        ? List.of()
        : getElements(key, entry, "an array of tables, [[%s%s]]".formatted(keyPrefix, key)).stream()
            .map(element -> createSection(key, element))
            .toList();
  }

  /** Calls {@code constructor}, and attributes its validation error to this table's line. */
  public <T> T createValidated(Supplier<T> constructor) {
    try {
      return constructor.get();
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          String.format(Locale.ROOT, "%s:%d: %s", file, line, e.getMessage()), e);
    }
  }

  private static String readText(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new ConfigException(file + ": larger than " + Units.formatSize(MAX_FILE_BYTES));
      }
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file", e);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + ": not encoded in UTF-8, which TOML requires", e);
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot be read: " + e, e);
    }
  }

  private void addEntry(TomlTable table, String key, Object value) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    Entry entry = new Entry(value, position == null ? line : position.line());
    Entry previous = entries.put(key.toLowerCase(Locale.ROOT), entry);
    if (previous != null) {
      throw createError(
          Math.max(entry.line(), previous.line()),
          "key '%s%s' appears twice, in different letter case".formatted(keyPrefix, key));
    }
  }

  private <T> T parseScalar(String key, Entry entry, Function<String, T> parser) {
    if (entry.value() instanceof TomlTable || entry.value() instanceof TomlArray) {
      throw createTypeError(key, entry, "a single value");
    }
    try {
      return parser.apply(entry.value().toString());
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          String.format(
              Locale.ROOT, "%s:%d: %s%s: %s", file, entry.line(), keyPrefix, key, e.getMessage()),
          e);
    }
  }

  private List<Entry> getElements(String key, Entry entry, String expected) {
    if (!(entry.value() instanceof TomlArray array)) {
      throw createTypeError(key, entry, expected);
    }
    List<Entry> elements = new ArrayList<>();
    for (int index = 0; index < array.size(); index++) {
      TomlPosition position = array.inputPositionOf(index);
      elements.add(new Entry(array.get(index), position == null ? entry.line() : position.line()));
    }
    return elements;
  }

  private TomlSection createSection(String key, Entry entry) {
    if (!(entry.value() instanceof TomlTable table)) {
      throw createTypeError(key, entry, "a table");
    }
    return new TomlSection(file, keyPrefix + key + ".", entry.line(), table);
  }

  private ConfigException createTypeError(String key, Entry entry, String expected) {
    return createError(entry.line(), "%s%s: expected %s".formatted(keyPrefix, key, expected));
  }

  private ConfigException createError(int errorLine, String cause) {
    return new ConfigException(String.format(Locale.ROOT, "%s:%d: %s", file, errorLine, cause));
  }
}
