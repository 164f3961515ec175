package io.lineal.server.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Write;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PendingRequestsTest {
  private static final Key KEY = Key.of("key");
  private static final Write LARGE_WRITE = Write.replace(Map.of("value", "x".repeat(1_000_000)));

  private final List<Status> otherStatuses = new ArrayList<>();
  private final PendingRequests pending =
      new PendingRequests((status, _) -> otherStatuses.add(status));
  private final Map<Long, Responder> admitted = new HashMap<>();
  private final Map<Long, Status> replies = new HashMap<>();

  @Test
  void stoppedReplicaLeavesTheOutcomeOfItsWritesUnknown() {
    submitRequest(LARGE_WRITE.toRequest(1, KEY, 0, 1));
    submitRequest(LARGE_WRITE.toRequest(2, KEY, 0, 2));
    submitRequest(new ReadRequest(3, KEY, 0, ReadLevel.LATEST, 0));
    requireNonNull(admitted.get(1L)).respond(1, Status.OK, 0, Bytes.EMPTY, 0);
    pending.abortAll();
    assertThat(replies).isEqualTo(Map.of(1L, Status.OK, 2L, Status.UNKNOWN, 3L, Status.NOT_LEADER));
    assertThat(otherStatuses).containsExactly(Status.UNKNOWN, Status.NOT_LEADER);
  }

  @Test
  void failureOfAResponderDoesNotReachTheReplica() {
    List<Status> statuses = new ArrayList<>();
    Responder failing =
        (_, status, _, _, _) -> {
          statuses.add(status);
          throw new OutOfMemoryError("no direct buffer");
        };
    ReadRequest read = new ReadRequest(1, KEY, 0, ReadLevel.ANY, 0);
    pending.submit(
        (_, responder) -> responder.respond(1, Status.OK, 0, Bytes.EMPTY, 0), read, failing);
    pending.submit((_, _) -> {}, read, failing);
    submitRequest(new ReadRequest(2, KEY, 0, ReadLevel.ANY, 0));
    pending.abortAll();

    assertThat(statuses).containsExactly(Status.OK, Status.NOT_LEADER);
    assertThat(replies).isEqualTo(Map.of(2L, Status.NOT_LEADER));
  }

  private void submitRequest(Request request) {
    pending.submit(
        (_, responder) -> admitted.put(request.requestId(), responder),
        request,
        (requestId, status, _, _, _) ->
            assertThat(replies.put(requestId, status)).as("earlier reply").isNull());
  }
}
