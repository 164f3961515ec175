package io.lineal.cli;

import io.lineal.client.Write;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "delete", description = "Delete a record.")
final class DeleteCommand extends WriteCommand {
  @Override
  Write createWrite(List<String> siteNames) {
    return Write.delete();
  }
}
