package io.lineal.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final int SHARE_BYTES = 1000;

  private final SendWindow.Pool pool = new SendWindow.Pool();
  private final SendWindow busy = new SendWindow(pool, SHARE_BYTES, /* maxBytes= */ 2500);
  private final SendWindow idle = new SendWindow(pool, SHARE_BYTES, /* maxBytes= */ 2500);

  @Test
  void busyWindowBorrowsAllButTheReserveOfAnIdleOne() {
    busy.add(1, 1999);
    assertThat(busy.isOpen()).isTrue();

    busy.add(2, 1);
    assertThat(busy.isOpen()).isFalse();
    assertThat(idle.getLimitBytes()).isEqualTo(SHARE_BYTES / 4);

    assertThat(busy.acknowledge(1)).isEqualTo(1999);
    assertThat(idle.getLimitBytes()).isEqualTo(1999);
  }

  @Test
  void windowStaysBelowItsMaximumInALargerPool() {
    SendWindow third = new SendWindow(pool, SHARE_BYTES, /* maxBytes= */ 2500);

    assertThat(third.getLimitBytes()).isEqualTo(2500);
  }

  @Test
  void closedWindowTakesItsShareAndItsBytesOutOfThePoolOnce() {
    busy.add(1, 1500);
    busy.close();
    busy.close();
    busy.acknowledge(1);

    assertThat(idle.getLimitBytes()).isEqualTo(SHARE_BYTES);
  }
}
