package io.lineal.core.replication;

import static io.lineal.core.replication.ReadPermits.PERMIT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReadPermitsTest {
  private long nowNanos;
  private final ReadPermits permits = new ReadPermits(() -> nowNanos);
  private final List<String> grantedOwners = new ArrayList<>();

  @BeforeEach
  void takeAllPermits() {
    for (int index = 0; index < PERMIT_COUNT; index++) {
      acquirePermit("holder" + index);
    }
    assertThat(grantedOwners).hasSize(PERMIT_COUNT);
    grantedOwners.clear();
  }

  @Test
  void waitersKeepTheOrderOfTheirFirstRequests() {
    List.of("first", "second", "first").forEach(this::acquirePermit);
    assertThat(grantedOwners).isEmpty();

    permits.releasePermit("holder0");
    acquirePermit("holder0");
    permits.releasePermit("holder1");

    assertThat(grantedOwners).containsExactly("first", "second");
  }

  @Test
  void cancelledWaiterGetsNoPermit() {
    List.of("first", "second").forEach(this::acquirePermit);

    permits.releasePermit("first");
    permits.releasePermit("holder0");

    assertThat(grantedOwners).containsExactly("second");
  }

  @Test
  void permitOfAStoppedReplicaExpires() {
    nowNanos += ReadPermits.LEASE_NANOS - 1;
    acquirePermit("waiter");
    assertThat(grantedOwners).isEmpty();

    nowNanos++;
    acquirePermit("waiter");

    assertThat(grantedOwners).containsExactly("waiter");
  }

  private void acquirePermit(String owner) {
    permits.acquirePermit(owner, () -> grantedOwners.add(owner));
  }
}
