package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.ByteSink;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.LoadResult.Outcome;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.RowRanges;
import io.lineal.core.format.SiteSet;
import io.lineal.core.partition.LoadState;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** L1 to L6. Every record that a replica stores or returns is checked against its timeline. */
class BulkLoadScenarioTest {
  private static final int KEY_COUNT = 30;
  private static final int ROWS_PER_PART = 20;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulator.firstLoadSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulator.loadSeedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(longs = {1389, 1515}) // A standby is ahead of its leader.
  void loadsDuplicateKeysFromThreeLoadersUnderRandomFaults(long seed) {
    Load load = new Load(new Environment(seed), /* drawsRates= */ true);
    FaultInjector faults = new FaultInjector(load.cluster, /* drainsSites= */ false);
    List<SimulatedLoader> loaders = load.startLoaders(3);

    for (int count = 0; count < 25; count++) {
      faults.injectFault();
      load.environment.loop.runFor(load.environment.drawDuration(100 * MILLISECOND, 3 * SECOND));
    }
    faults.repairAll();

    load.checkLoaded(loaders);
  }

  @Test
  void noLogHasARowAndNoReplicaCopies() {
    Load load = new Load();

    List<SimulatedLoader> loaders = load.startLoaders(2);
    load.waitUntil(load::isOpen);

    assertThat(load.cluster.nodes)
        .allMatch(node -> node.getStatus().counters().completedCopies() == 0)
        .allMatch(node -> node.getStatus().counters().appendedBytes() < 20_000);
    assertThat(loaders.getLast().duplicates).isNotEmpty();
    load.checkLoaded(loaders);
  }

  @Test
  void staysClosedUntilEveryPartHasEnded() {
    Load load = new Load();
    SimulatedLoader first = load.createLoader(0, 2, /* inputId= */ 1).registerRows();
    SimulatedLoader second = load.createLoader(1, 2, /* inputId= */ 1).registerRows();

    first.start();
    load.environment.loop.runFor(60 * SECOND);
    assertThat(load.listPhases()).containsOnly(RestorePhase.LOADING);
    second.start();

    load.checkLoaded(List.of(first, second));
  }

  @Test
  void wipedReplicaNeitherReplaysTheEndNorLeadsBeforeItsCopy() {
    Load load = new Load();
    List<SimulatedLoader> loaders = load.startLoaders(1);
    load.waitUntil(load::isOpen);
    List<Node> nodes = load.cluster.getNodes(1);

    nodes.getFirst().crash();
    ScriptedScenario.restartWithEmptyDisks(List.of(nodes.getLast()));
    load.environment.loop.runFor(20 * SECOND);

    assertThat(load.cluster.getLog(1).getRetainedEntries()).hasSizeGreaterThan(3);
    assertThat(nodes.getLast().isLeader()).isFalse();
    assertThat(nodes.getLast().getStatus().readable()).isFalse();
    assertThat(nodes.getLast().getStatus().problem()).contains("lacks rows of the bulk load");
    nodes.getFirst().start();
    load.checkLoaded(loaders);
  }

  @Test
  void wipedStandbyCopiesAlthoughItsLeaderCanPushTheWholeLog() {
    Load load = new Load();
    List<SimulatedLoader> loaders = load.startLoaders(1);
    load.waitUntil(load::isOpen);
    Node standby = load.cluster.getNodes(0).getLast();

    ScriptedScenario.restartWithEmptyDisks(List.of(standby));

    load.checkLoaded(loaders);
    assertThat(standby.getStatus().counters().completedCopies()).isPositive();
  }

  @Test
  void siteWhoseReplicasAreAllWipedIsRebuiltWithTheRows() {
    Load load = new Load();
    List<SimulatedLoader> loaders = load.startLoaders(1);
    load.waitUntil(load::isOpen);
    load.environment.loop.runFor(SECOND);

    ScriptedScenario.restartWithEmptyDisks(load.cluster.getNodes(0));
    load.waitUntil(
        () ->
            load.cluster.getNodes(0).stream()
                .anyMatch(
                    node -> node.getStatus().siteCondition().state() == SiteCondition.State.LOST));
    load.cluster.operator.rebuild(0);
    load.liveness.checkSitesServing();

    load.checkLoaded(loaders);
  }

  @Test
  void siteThatIsAddedLaterCopiesTheRows() {
    Load load = new Load();
    List<SimulatedLoader> loaders = load.startLoaders(2);
    load.waitUntil(load::isOpen);

    int site = load.cluster.siteChanger.addSite(2);
    load.waitUntil(() -> load.cluster.timelines.getOwnMember(site).isServing());

    load.checkLoaded(loaders);
  }

  @Test
  void siteThatIsAddedDuringTheLoadGetsTheRows() {
    Load load = new Load();
    SimulatedLoader first = load.createLoader(0, 2, /* inputId= */ 1).registerRows();
    SimulatedLoader second = load.createLoader(1, 2, /* inputId= */ 1).registerRows();
    first.start();
    load.environment.loop.runFor(20 * SECOND);

    load.cluster.siteChanger.addSite(2);
    second.start();

    load.checkLoaded(List.of(first, second));
  }

  @Test
  void feedFromBeforeTheLoadGetsTheRowsBySnapshot() {
    Load load = new Load();

    load.checkLoaded(load.startLoaders(2));

    load.earlyFeed.checkContents();
  }

  @Test
  void loadedRecordsSurviveATakeoverOfTheirOriginAndTheirTombstonesArePurged() {
    Load load = new Load();
    List<SimulatedLoader> loaders = load.startLoaders(1);
    load.waitUntil(load::isOpen);
    loaders.forEach(SimulatedLoader::stop);
    Key deleted = load.cluster.timelines.getKeys().iterator().next();
    load.awaitVersion(
        load.write(1, deleted, Operation.DELETE, Bytes.EMPTY, WriteRequest.AUTOMATIC_MASTER));
    load.liveness.checkTombstonesRemoved();

    load.cluster.getNodes(0).forEach(Node::crash);
    load.cluster.setActive(0, false);
    load.cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    load.waitUntil(() -> load.cluster.timelines.takeoverChecker.isTakenOver(0));

    load.checkLoaded(loaders);
  }

  @Test
  void refusesAnotherInputForAPartAfterEveryNodeHasCrashed() {
    Load load = new Load();
    SimulatedLoader loader = load.createLoader(0, 2, /* inputId= */ 1).registerRows();
    RowRanges.Range range = new RowRanges.Range(0, 5);
    assertThat(load.sendBatch(loader, loader.createBatch(range))).isEqualTo(Outcome.STORED);

    load.cluster.nodes.forEach(Node::crash);
    load.cluster.nodes.forEach(Node::start);
    load.environment.loop.runFor(10 * SECOND);

    for (SimulatedLoader other : List.of(load.createLoader(0, 2, 2), load.createLoader(0, 3, 1))) {
      assertThat(load.sendBatch(other, other.createBatch(range))).isEqualTo(Outcome.INPUT_DIFFERS);
    }
  }

  @Test
  void refusesMalformedRowsAndOrdinaryWrites() {
    Load load = new Load();
    LoadPart part = new LoadPart(0, 1, 0, 1);
    ByteSink rows = new ByteSink(0).put(new byte[40]);
    List<Status> statuses = new ArrayList<>();

    load.submitUpdate(0, ScriptedScenario.KEY, reply -> statuses.add(reply.status()));
    Outcome outcome =
        load.sendBatch(load.createLoader(0, 1, 1), LoadBatch.create(part, part.getRange(), rows));

    assertThat(outcome).isEqualTo(Outcome.INVALID_ROW);
    assertThat(statuses).containsExactly(Status.RESTORING);
  }

  @Test
  void neverOpensAfterTheLossOfTheOriginSite() {
    Load load = new Load();
    SimulatedLoader loader = load.createLoader(0, 1, /* inputId= */ 1);
    load.cluster.nodes.forEach(Node::markSuspect); // No timeline has these rows.
    assertThat(load.sendBatch(loader, loader.createBatch(new RowRanges.Range(0, 5))))
        .isEqualTo(Outcome.STORED);

    load.destroySiteZero();
    load.environment.loop.runFor(5 * SECOND);
    load.sendCommand(new SiteCommand.Rebuild());
    load.waitUntil(
        () ->
            load.cluster.nodes.stream()
                .allMatch(node -> node.getCursor().get(0) > LoadState.END_SEQUENCE));
    loader.start();
    load.environment.loop.runFor(30 * SECOND);

    assertThat(loader.outcomes).contains(Outcome.ABORTED);
    assertThat(load.listPhases()).containsOnly(RestorePhase.LOADING);
  }

  /** A cluster that has started a load. */
  private static final class Load extends ScriptedScenario {
    private final FeedConsumer earlyFeed = new FeedConsumer(cluster);

    private Load() {
      this(new Environment(1), /* drawsRates= */ false);
    }

    private Load(Environment environment, boolean drawsRates) {
      super(
          environment,
          createConfiguration(
                  /* importsByValue= */ true,
                  /* retentionBytes= */ 1 << 20,
                  /* maxLogBytes= */ 1 << 30,
                  drawsRates ? FaultRates.draw(environment) : FaultRates.NONE)
              .withTombstoneRetention(Duration.ofSeconds(30)));
      liveness.checkConvergence();
      earlyFeed.schedulePull();
      environment.loop.runFor(2 * SECOND);
      advancePhase(new SiteCommand.CloseForRestore(), RestorePhase.CLOSING);
      advancePhase(new SiteCommand.StartLoad(), RestorePhase.LOADING);
      environment.loop.runFor(SECOND);
    }

    private void advancePhase(SiteCommand command, RestorePhase phase) {
      for (int count = 0; count < 60 && !listPhases().stream().allMatch(phase::equals); count++) {
        sendCommand(new SiteCommand.RaiseFormatLevel());
        sendCommand(command);
      }
      assertThat(listPhases()).containsOnly(phase);
    }

    private void sendCommand(SiteCommand command) {
      cluster.selectLeader(0).run(replica -> replica.handleCommand(command));
      environment.loop.runFor(SECOND / 2);
    }

    private List<RestorePhase> listPhases() {
      return cluster.getActiveSites().stream()
          .mapToObj(site -> cluster.timelines.getOwnMember(site).restorePhase())
          .toList();
    }

    private boolean isOpen() {
      return listPhases().stream().allMatch(RestorePhase.FINISHED::equals);
    }

    private SimulatedLoader createLoader(int index, int count, long inputId) {
      List<SimulatedLoader.Row> rows = new ArrayList<>();
      for (int rowIndex = 0; rowIndex < ROWS_PER_PART; rowIndex++) {
        Map<String, String> fields = Map.of("row", index + ":" + rowIndex + "x".repeat(60));
        rows.add(
            new SimulatedLoader.Row(
                Key.of("key" + environment.random.nextInt(KEY_COUNT)),
                new Version(1, environment.random.nextInt(3), true, fields, 0, Version.NEVER)));
      }
      return new SimulatedLoader(
          cluster, new LoadPart(index, count, /* loadId= */ 0, inputId), rows);
    }

    private List<SimulatedLoader> startLoaders(int count) {
      List<SimulatedLoader> loaders =
          IntStream.range(0, count)
              .mapToObj(index -> createLoader(index, count, /* inputId= */ 1).registerRows())
              .toList();
      loaders.forEach(SimulatedLoader::start);
      return loaders;
    }

    private Outcome sendBatch(SimulatedLoader loader, LoadBatch batch) {
      List<LoadResult> results = new ArrayList<>();
      loader.sendBatch(batch, results::add);
      waitUntil(() -> !results.isEmpty());
      return results.getFirst().outcome();
    }

    private void checkLoaded(List<SimulatedLoader> loaders) {
      waitUntil(this::isOpen);
      loaders.forEach(SimulatedLoader::stop);
      liveness.checkConvergence();
      liveness.checkKeysWritable();
      liveness.checkConvergence();
      assertThat(loaders)
          .flatMap(loader -> loader.outcomes)
          .doesNotContain(Outcome.ABORTED, Outcome.INVALID_ROW, Outcome.INPUT_DIFFERS);
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
      assertThat(environment.loop.runUntil(condition, 900 * SECOND)).isTrue();
    }
  }
}
