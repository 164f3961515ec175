package io.lineal.cli;

import io.lineal.client.Write;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "increment", description = "Add to an integer field, and print its new value.")
final class IncrementCommand extends WriteCommand {
  @Parameters(index = "1", paramLabel = "NAME", description = "The field. If absent, it is 0.")
  private String fieldName;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "AMOUNT",
      description = "What to add, which may be negative. Default: 1.")
  private long amount = 1;

  @Mixin private ExpiryOptions expiry;

  @Override
  Write createWrite(List<String> siteNames) {
    return expiry.applyTo(Write.increment(fieldName, amount));
  }
}
