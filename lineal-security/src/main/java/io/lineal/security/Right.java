package io.lineal.security;

import java.util.Arrays;
import java.util.Locale;

/** What a service identity may do. No right implies another. */
public enum Right {
  /** Get, scan, locate and watch records. */
  READ,
  /** Update, replace and delete records. */
  WRITE,
  /** Choose the master site of records, change the nodes of the cluster, and take backups. */
  ADMIN;

  /** Parses a name in any letter case. */
  public static Right parse(String text) {
    return Arrays.stream(values())
        .filter(right -> right.name().equalsIgnoreCase(text.strip()))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "right is '%s'; expected read, write or admin".formatted(text)));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
