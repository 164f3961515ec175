package io.lineal.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCondition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SiteReportTest {
  /** {@link SiteAdmin} converts between the two enums by name. */
  @ParameterizedTest
  @EnumSource(SiteCondition.State.class)
  void hasEveryStateOfAReplica(SiteCondition.State state) {
    assertThat(SiteReport.State.values()).extracting(SiteReport.State::name).contains(state.name());
  }
}
