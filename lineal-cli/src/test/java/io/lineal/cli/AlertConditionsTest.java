package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row has the members of a node's status, a value at the threshold, and one beyond it. */
class AlertConditionsTest {
  private static final long NOW_MILLIS = 100_000_000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "replicas": [{"leader": true, "sites": [{"site": 0, "reachable": true, "lag_millis": %s}]}] | 10000 | 10001 | east is over 10 s behind west
          "queue_nodes": [{"node": "queue", "journal": {"disk_free_bytes": %s}}] | 2147483648 | 2147483647 | queue has under 2 GiB of free disk
          "monitoring": {"recent_failovers": [{}, {}, {}, {"partition": %s}]} | 1 | 0 | a partition of east failed over more than three times in ten minutes
          "monitoring": {"certificate_expiry_millis": %s} | 2692000000 | 2691999999 | the certificate of storage expires within 30 days
          "monitoring": {"verifications": [{"differing_key_count": %s}]} | 0 | 1 | verify found replicas that differ
          "monitoring": {"verifications": [{"periodic": true, "complete": true, "time_millis": %s}]} | 13600000 | 13599999 | verify has not compared a partition for over a day
          "monitoring": {"verifications": [{"periodic": true, "complete": %s, "time_millis": 100000000}]} | true | false | the last verify missed a replica
          """)
  void namesAProblemBeyondTheThreshold(
      String members, String passingValue, String failingValue, String problem) throws IOException {
    assertThat(listProblems(members.replace("%s", passingValue))).isEmpty();
    assertThat(listProblems(members.replace("%s", failingValue))).containsExactly(problem);
  }

  private static List<String> listProblems(String members) throws IOException {
    NodeStatus status = NodeStatus.parseJson("{\"node\": \"storage\", " + members + "}");
    return new AlertConditions("east", List.of("west", "east"), List.of(status), NOW_MILLIS)
        .listProblems();
  }
}
