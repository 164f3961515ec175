package io.lineal.cli;

import io.lineal.client.Write;
import io.lineal.protocol.SiteNames;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "move", description = "Make a site the master of a record.")
final class MoveCommand extends WriteCommand {
  @Parameters(index = "1", paramLabel = "SITE", description = "The new master site.")
  private String masterSite;

  @Override
  Write createWrite(List<String> siteNames) {
    return Write.move(SiteNames.findSite(siteNames, masterSite));
  }
}
