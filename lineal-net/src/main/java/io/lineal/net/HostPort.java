package io.lineal.net;

import io.netty.util.NetUtil;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A host name or IP address, and a TCP port. The text form is {@code host:port}, with an IPv6
 * address in brackets. Invalid values throw {@link IllegalArgumentException}.
 */
public record HostPort(String host, int port) {
  public static final int MAX_PORT = 65_535;

  /** Unlike {@link java.net.URI}, this admits '_', which container runtimes put in names. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,253}");

  private static final Pattern TEXT = Pattern.compile("(\\[[^\\]]+]|[^:]+):([0-9]{1,9})");

  public HostPort {
    host = parseHost(host);
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("port must be from 1 to " + MAX_PORT + ", but is " + port);
    }
  }

  public static HostPort parse(String text) {
    Matcher matcher = TEXT.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("address is '" + text + "'; expected host:port");
    }
    return new HostPort(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  /** Returns the name or IP address in {@code text}, without the brackets of an IPv6 address. */
  public static String parseHost(String text) {
    if (NetUtil.isValidIpV6Address(text)) {
      return text.startsWith("[") ? text.substring(1, text.length() - 1) : text;
    }
    if (!NAME.matcher(text).matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a host name or an IP address");
    }
    return text;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
