package io.lineal.cli;

import io.lineal.client.Write;
import io.lineal.config.Units;
import io.lineal.protocol.ExpiryChange;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a write changes its record's expiry time. */
final class ExpiryOptions {
  @Option(
      names = "--ttl",
      paramLabel = "DURATION",
      description =
          "The record's time to live, such as 30m; or never; or keep. Default: keep, but never with --replace.")
  private @Nullable String timeToLive;

  @Option(
      names = "--ttl-if",
      paramLabel = "CONDITION",
      description =
          "Apply --ttl only if the expiry time is unset or set, or becomes later or earlier.")
  private ExpiryChange.@Nullable Condition condition;

  boolean isGiven() {
    return timeToLive != null;
  }

  Write applyTo(Write write) {
    if (timeToLive == null) {
      if (condition != null) {
        throw new IllegalArgumentException("--ttl-if needs --ttl");
      }
      return write;
    }
    ExpiryChange change =
        switch (timeToLive.toLowerCase(Locale.ROOT)) {
          case "never" -> ExpiryChange.NEVER;
          case "keep" -> ExpiryChange.KEEP;
          default -> ExpiryChange.after(Units.parseDuration(timeToLive));
        };
    return write.withExpiry(condition == null ? change : change.onlyIf(condition));
  }
}
