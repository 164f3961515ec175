package io.lineal.config;

import io.lineal.net.HostPort;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Validation that the configuration records share. */
public final class Checks {
  /** Names appear in paths, ZooKeeper nodes, metric labels and SOCKS user names. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  private Checks() {}

  public static String checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new ConfigException(
          "name '%s' must be 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit"
              .formatted(name));
    }
    return name;
  }

  static String checkHost(String host) {
    return parseWith(HostPort::parseHost, host);
  }

  /** A node's JVM has no IPv6 stack, so it could neither listen on nor reach such an address. */
  static String checkNodeHost(String text) {
    String host = checkHost(text);
    if (host.contains(":")) {
      throw new ConfigException(
          "'%s' is an IPv6 address; expected a host name or an IPv4 address".formatted(text));
    }
    return host;
  }

  /** Calls a {@code parser} that throws {@link IllegalArgumentException} for invalid text. */
  static <T> T parseWith(Function<String, T> parser, String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  public static void checkRange(String key, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new ConfigException(
          String.format(
              Locale.ROOT, "%s must be from %d to %d, but is %d", key, minimum, maximum, value));
    }
  }
}
