package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A secured site gets a storage node and a queue node, and loses one of each that it began with.
 */
final class NodeCommandTest {
  private static final Key KEY = Key.of("user");

  @Test
  void replacesNodesWhileAClientStaysConnected() throws IOException {
    try (SecuredCluster secured = new SecuredCluster(1, 2, 3);
        LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      client.write(KEY, Write.update(Map.of("name", "Ada")));
      assertRefusals(secured);

      secured
          .runCommand("node", "add", "--storage-nodes", 1, "--queue-nodes", 1, "--wait", 0)
          .assertSuccess();
      JsonNode report =
          secured
              .runCommand(
                  "node",
                  "remove",
                  "us-west-storage-1",
                  "us-west-queue-1",
                  "--wait",
                  "5min",
                  "--json")
              .parseJson();

      assertThat(report.get("storage_nodes").findValuesAsText("name"))
          .containsExactly("us-west-storage-2", "us-west-storage-3");
      assertThat(report.get("queue_nodes").findValuesAsText("voter"))
          .containsExactly("true", "true", "true");
      assertThat(secured.getSite().storageNodes().getFirst().dataDirectory()).doesNotExist();
      assertThat(secured.getSecurityDirectory().getRevocationFile())
          .content()
          .contains("us-west-storage-1", "us-west-queue-1")
          .doesNotContain("us-west-storage-2");
      // The client's only seed was the removed node.
      assertThat(client.write(KEY, Write.update(Map.of("city", "Turin"))).version()).isEqualTo(2);
      assertThat(client.getAdmin().getFromNodeAsync(2, KEY).join().getString("name"))
          .isEqualTo("Ada");
    }
  }

  @Test
  void additionFailsWhileADeadQueueNodeStallsTheGrowth() throws IOException {
    try (SecuredCluster secured = new SecuredCluster(1, 2, 3)) {
      secured.getCluster().killNode("us-west-queue-1");

      secured
          .runCommand("node", "add", "--queue-nodes", 2, "--wait", "5min")
          .assertFailure(1, "the site has only 3 of 5 votes");

      secured.runCommand("node", "remove", "us-west-queue-1", "--wait", "5min").assertSuccess();
    }
  }

  private static void assertRefusals(SecuredCluster secured) throws IOException {
    secured
        .runCommand("node", "drain", "us-west-storage-1")
        .assertFailure(1, "fewer than replicas = 2");
    secured.runCommand("node", "remove", "us-west-queue-1").assertFailure(1, "add a node first");
    secured.runCommand("node", "drain", "missing").assertFailure(1, "unknown node 'missing'");
    secured.runCommand("node", "add").assertFailure(2, "Specify either NODE");

    Path tokenFile = secured.getCluster().getDirectory().resolve("writer.token");
    Files.writeString(tokenFile, secured.addIdentity("writer", "--rights", "read,write"));
    secured
        .runCommand("node", "drain", "us-west-storage-1", "--token-file", tokenFile)
        .assertFailure(1, "lacks the admin right");
    secured.waitForAuditLine(
        "'allowed':false,'identity':'writer'", "'drain-storage-node us-west-storage-1'");
    secured.waitForAuditLine("'allowed':true,'identity':'admin'", "'drain-queue-node ");
  }
}
