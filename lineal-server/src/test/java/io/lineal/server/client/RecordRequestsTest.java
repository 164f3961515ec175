package io.lineal.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.ConsistencyRules;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.security.Principal;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RecordRequestsTest {
  private static final int NAME_BYTES = 256;
  private static final List<byte[]> NAMES =
      Collections.nCopies(Limits.MAX_FIELD_COUNT, new byte[NAME_BYTES]);

  private final List<Responder> waitingReads = new ArrayList<>();
  private final List<Status> statuses = new ArrayList<>();

  /** A read asks its service only for the cluster's rules. */
  private final ClientService service =
      (ClientService)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {ClientService.class},
              (_, _, _) -> ConsistencyRules.INHERITED);

  private final RecordRequests requests =
      new RecordRequests(
          service, Principal.UNRESTRICTED, (_, responder) -> waitingReads.add(responder));

  @Test
  void fieldNamesOfWaitingReadsCannotFillTheHeap() {
    long readsPerHeap = Runtime.getRuntime().maxMemory() / ((long) NAMES.size() * NAME_BYTES);
    for (long index = 0; index < readsPerHeap / 4; index++) {
      submitRead();
    }
    assertThat(statuses).containsOnly(Status.OVERLOADED);

    answerWaitingReads();
    submitRead();
    assertThat(waitingReads).hasSize(1);
    answerWaitingReads();
  }

  @Test
  void fieldNamesOfOneConnectionGetNoReadOfAnotherRefused() {
    while (statuses.isEmpty()) {
      submitRead();
    }
    int waitingCount = waitingReads.size();
    RecordRequests other =
        new RecordRequests(
            service, Principal.UNRESTRICTED, (_, responder) -> waitingReads.add(responder));

    submitRead(other, NAMES.subList(0, 10));
    int admittedCount = waitingReads.size() - waitingCount;
    answerWaitingReads();

    assertThat(admittedCount).isEqualTo(1);
  }

  private void submitRead() {
    submitRead(requests, NAMES);
  }

  private void submitRead(RecordRequests connection, List<byte[]> names) {
    ReadRequest read = new ReadRequest(1, Key.of("user"), Long.MAX_VALUE, ReadLevel.LATEST, 0);
    connection.handleRead(
        new ReadFrame(read, names, ReadFrame.Mode.REPLICA),
        /* nowNanos= */ 0,
        (_, status, _, _, _) -> statuses.add(status));
  }

  private void answerWaitingReads() {
    waitingReads.forEach(responder -> responder.respond(1, Status.NOT_LEADER, 0, Bytes.EMPTY, 0));
    waitingReads.clear();
  }
}
