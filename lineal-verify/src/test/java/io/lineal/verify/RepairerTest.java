package io.lineal.verify;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Admin;
import io.lineal.client.RefusedException;
import io.lineal.protocol.Status;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RepairerTest {
  @Test
  void repeatsTheRequestIfTheNodeHasKeptItsReplica() throws InterruptedException {
    assertThat(Repairer.requestRebuild(createReplica(Status.INVALID))).isEmpty();
  }

  @Test
  void reportsALackOfRightsAtOnce() throws InterruptedException {
    assertThat(Repairer.requestRebuild(createReplica(Status.FORBIDDEN))).isPresent();
  }

  /** Returns a replica whose node refuses only the first request. */
  private static NodeReplica createReplica(Status refusal) {
    Queue<Status> refusals = new ArrayDeque<>(List.of(refusal));
    Admin admin =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (_, _, _) ->
                    refusals.isEmpty()
                        ? completedFuture(null)
                        : failedFuture(new RefusedException(refusals.remove())));
    return new NodeReplica(admin, /* node= */ 0, /* partition= */ 0);
  }
}
