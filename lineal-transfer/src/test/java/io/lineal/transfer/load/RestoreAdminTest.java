package io.lineal.transfer.load;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.Admin;
import io.lineal.client.RefusedException;
import io.lineal.protocol.Status;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RestoreAdminTest {
  @Test
  void repeatsStatusRequestAfterATimeoutButNotAfterALackOfRights() {
    Queue<Status> refusals =
        new ArrayDeque<>(List.of(Status.DEADLINE_EXCEEDED, Status.OVERLOADED, Status.FORBIDDEN));
    Admin admin =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (_, method, _) ->
                    method.getName().equals("getNodeIds")
                        ? List.of(0)
                        : failedFuture(new RefusedException(refusals.remove())));

    assertThatThrownBy(new RestoreAdmin(admin)::fetchGeneration)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal -> assertThat(refusal.getStatus()).isEqualTo(Status.FORBIDDEN));
    assertThat(refusals).isEmpty();
  }
}
