package io.lineal.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.admin.SiteReport.State;
import io.lineal.core.TakeoverCondition.Step;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** When {@code site takeover} and {@code site remove} of north end, by the other sites' reports. */
class SiteChangeProgressTest {
  private static final int NORTH = 2;
  private static final List<Integer> WITH_NORTH = List.of(0, 1, NORTH);
  private static final List<Integer> WITHOUT_NORTH = List.of(0, 1);

  @Test
  void newSiteMustKnowASiteThatMayRejoin() throws IOException {
    List<String> names = List.of("west", "east", "", "south");
    Set<Integer> formerIds = Set.of(2);
    List<String> afterTakeover = List.of("west", "east", "north");
    List<String> afterRemoval = List.of("west", "east", "");

    assertThatThrownBy(
            () ->
                SiteMembershipAdmin.checkFormerSites(
                    "south", names, formerIds, List.of(afterTakeover, afterTakeover)))
        .hasMessageContaining("lacks the former site north");
    SiteMembershipAdmin.checkFormerSites(
        "south", names, formerIds, List.of(afterTakeover, afterRemoval));
  }

  @Test
  void newSiteWaitsForASiteThatHasRestarted() {
    assertThat(List.of(State.values()))
        .filteredOn(state -> createReport(createPartition(0, state, WITHOUT_NORTH)).mayHaveWrites())
        .contains(State.SERVING, State.UNCONFIRMED, State.LEADERLESS)
        .doesNotContain(State.JOINING, State.COPYING, State.RETIRED, State.REMOVED);
  }

  @Test
  void newSiteWaitsForASiteOfWhichOnlyOnePartitionIsLost() {
    PartitionReport serving = createPartition(0, State.SERVING, WITHOUT_NORTH);

    assertThat(List.of(State.values()))
        .filteredOn(
            state ->
                createReport(serving, createPartition(1, state, WITHOUT_NORTH)).mayHaveWrites())
        .contains(State.LOST, State.REBUILDING)
        .doesNotContain(State.JOINING, State.COPYING, State.RETIRED, State.REMOVED);
  }

  @Test
  void takeoverWaitsForAServingSiteButNotForACopyingOne() {
    SiteReport west = createReport(createTakenOver(0, State.SERVING, Step.ADOPTING));

    assertThat(
            createProgress(1, createReport(createTakenOver(0, State.SERVING, Step.FENCED)), west)
                .isFinished())
        .isFalse();
    TakeoverProgress progress =
        createProgress(1, createReport(createTakenOver(0, State.COPYING, Step.FENCED)), west);
    assertThat(progress.isFinished()).isTrue();
    assertThat(progress.listTakeovers()).map(TakeoverReport::step).containsExactly(Step.ADOPTING);
  }

  @Test
  void takeoverSkipsOnlyThePartitionsThatTheSiteHasLeft() {
    PartitionReport takenOver = createTakenOver(1, State.SERVING, Step.ADOPTING);
    for (PartitionReport unfinished :
        List.of(
            createPartition(0, State.SERVING, WITH_NORTH), PartitionReport.createLeaderless(0))) {
      assertThat(createProgress(2, createReport(unfinished, takenOver)).isFinished()).isFalse();
    }

    TakeoverProgress progress =
        createProgress(
            2, createReport(createPartition(0, State.SERVING, WITHOUT_NORTH), takenOver));
    assertThat(progress.isFinished()).isTrue();
    assertThat(progress.listTakeovers()).map(TakeoverReport::partition).containsExactly(1);
  }

  @Test
  void earlierTakeoverOfOneNamedSiteIsNoStartForTheOther() {
    SiteReport west = createReport(createTakenOver(0, State.SERVING, Step.ADOPTING));

    assertThat(createProgress(1, west).hasStartedForAllSites()).isTrue();
    assertThat(
            new TakeoverProgress(Map.of("north", NORTH, "east", 1), 1, List.of(west))
                .hasStartedForAllSites())
        .isFalse();
  }

  @Test
  void removalDoesNotWaitForAnotherRemovedSite() {
    SiteReport west = createReport(createPartition(0, State.SERVING, WITHOUT_NORTH));

    assertThat(hasNorthLeft(west, createPartition(0, State.LEAVING, WITH_NORTH))).isFalse();
    assertThat(hasNorthLeft(west, createPartition(0, State.REMOVED, WITH_NORTH))).isTrue();
  }

  @Test
  void removalWaitsForAStoppedSiteUnlessThatWasRemoved() {
    PartitionReport stopped = PartitionReport.createLeaderless(0);
    List<PartitionReport> alone = List.of(createPartition(0, State.SERVING, List.of(0)));

    assertThat(
            hasNorthLeft(createReport(createPartition(0, State.SERVING, WITHOUT_NORTH)), stopped))
        .isFalse();
    assertThat(hasNorthLeft(new SiteReport("west", alone, List.of(0), List.of(1, NORTH)), stopped))
        .isTrue();
  }

  private static boolean hasNorthLeft(SiteReport west, PartitionReport east) {
    return SiteMembershipAdmin.hasLeft(NORTH, Map.of(0, west, 1, createReport(east)));
  }

  private static TakeoverProgress createProgress(int partitionCount, SiteReport... survivors) {
    return new TakeoverProgress(Map.of("north", NORTH), partitionCount, List.of(survivors));
  }

  private static SiteReport createReport(PartitionReport... partitions) {
    return new SiteReport("other", List.of(partitions), partitions[0].activeSiteIds(), List.of());
  }

  private static PartitionReport createTakenOver(int partition, State state, Step step) {
    return createPartition(
        partition,
        state,
        WITHOUT_NORTH,
        new TakeoverReport(partition, "north", 1, "west", 1, 1, step));
  }

  private static PartitionReport createPartition(
      int partition, State state, List<Integer> activeSiteIds, TakeoverReport... takeovers) {
    return new PartitionReport(
        partition,
        state,
        null,
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(takeovers),
        null,
        activeSiteIds);
  }
}
