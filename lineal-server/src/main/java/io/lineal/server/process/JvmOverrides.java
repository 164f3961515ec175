package io.lineal.server.process;

import io.lineal.config.Units;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The JVM options that a user has set. The JVM refuses to start with two collectors, or with an
 * initial heap above the maximum, so the derived options must give way to these.
 */
public final class JvmOverrides {
  private static final String MAX_HEAP = "MaxHeapSize";
  private static final String MAX_HEAP_PERCENTAGE = "MaxRAMPercentage";
  private static final String COLLECTOR = "collector";
  private static final Set<String> HEAP_PARTS =
      Set.of("InitialHeapSize", "MinHeapSize", "SoftMaxHeapSize", "NewSize");
  private static final Map<String, String> LONG_FORMS =
      Map.of("-Xmx", MAX_HEAP, "-Xms", "InitialHeapSize", "-Xmn", "NewSize");
  private static final Pattern OPTION =
      Pattern.compile("(-Xm[xsn]|-XX:[+-]?(\\w+)=?|(-D[^=]+)=?)(.*)");
  private static final Pattern COLLECTOR_FLAG = Pattern.compile("-XX:\\+Use\\w+GC");
  private static final Pattern SIZE = Pattern.compile("(\\d{1,15})([kmgt]?)");
  private static final Pattern PERCENTAGE = Pattern.compile("\\d+(\\.\\d*)?");

  /** An option whose text is {@code prefix + value}. Synonyms have the same name. */
  private record Option(String name, String prefix, String value) {
    static Option parse(String text) {
      Matcher matcher = OPTION.matcher(text);
      if (COLLECTOR_FLAG.matcher(text).matches()) {
        return new Option(COLLECTOR, text, "");
      } else if (!matcher.matches()) {
        return new Option(text, text, "");
      }
      String prefix = matcher.group(1);
      String name = matcher.group(2) != null ? matcher.group(2) : matcher.group(3);
      return new Option(LONG_FORMS.getOrDefault(prefix, name), prefix, matcher.group(4));
    }

    /** Returns 0 for a malformed size, which the JVM then reports. */
    long getBytes() {
      Matcher size = SIZE.matcher(value.toLowerCase(Locale.ROOT));
      if (!size.matches()) {
        return 0;
      }
      int exponent = size.group(2).isEmpty() ? 0 : "kmgt".indexOf(size.group(2)) + 1;
      return Long.parseLong(size.group(1)) << (10 * exponent);
    }
  }

  private final List<Option> overrides;
  private final long memoryBytes;

  JvmOverrides(String text, long memoryBytes) {
    this.overrides = Arrays.stream(text.strip().split("\\s+")).map(Option::parse).toList();
    this.memoryBytes = memoryBytes;
  }

  /** Reads the options of {@code variables}, of which a later one has precedence. */
  public static JvmOverrides readEnvironment(String... variables) {
    return new JvmOverrides(
        String.join(
            " ",
            Arrays.stream(variables).map(name -> System.getenv().getOrDefault(name, "")).toList()),
        Machine.detect().memoryBytes());
  }

  /**
   * Returns {@code derived} without the options that are overridden. Its sizes within the heap keep
   * their share of the maximum.
   */
  public List<String> adjustOptions(List<String> derived) {
    List<Option> options = derived.stream().map(Option::parse).toList();
    long derivedMaxBytes = findMaxHeapBytes(options).orElse(memoryBytes / 4); // The JVM's default.
    long maxBytes =
        findMaxHeapBytes(overrides).orElse(Math.max(derivedMaxBytes, getLargestPartBytes()));
    List<String> adjusted = new ArrayList<>();
    for (Option option : options) {
      if (overrides.stream().anyMatch(override -> override.name.equals(option.name))) {
        continue;
      }
      boolean isScaled = option.name.equals(MAX_HEAP) || HEAP_PARTS.contains(option.name);
      if (isScaled && maxBytes != derivedMaxBytes) {
        double bytes = (double) option.getBytes() / derivedMaxBytes * maxBytes;
        adjusted.add(option.prefix + Math.max((long) Math.ceil(bytes / Units.MIB), 2) + "m");
      } else {
        adjusted.add(option.prefix + option.value);
      }
    }
    return adjusted;
  }

  private long getLargestPartBytes() {
    return overrides.stream()
        .filter(option -> HEAP_PARTS.contains(option.name))
        .mapToLong(Option::getBytes)
        .max()
        .orElse(0);
  }

  private OptionalLong findMaxHeapBytes(List<Option> options) {
    OptionalLong percentageBytes = OptionalLong.empty();
    OptionalLong explicitBytes = OptionalLong.empty();
    for (Option option : options) {
      if (option.name.equals(MAX_HEAP)) {
        explicitBytes = OptionalLong.of(option.getBytes());
      } else if (option.name.equals(MAX_HEAP_PERCENTAGE)
          && PERCENTAGE.matcher(option.value).matches()) {
        percentageBytes =
            OptionalLong.of((long) (memoryBytes * Double.parseDouble(option.value) / 100));
      }
    }
    return explicitBytes.isPresent() ? explicitBytes : percentageBytes;
  }
}
