package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.SiteCommand;
import io.lineal.core.format.ByteSink;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.LoadResult.Outcome;
import io.lineal.core.format.LoadRow;
import io.lineal.core.format.RowRanges;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One part of a bulk load. It keeps no state between its rounds, as if it were killed after each,
 * and it orders the opening in every round, which the cluster must ignore until the load has ended.
 */
final class SimulatedLoader {
  final Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
  final List<LoadResult.Duplicate> duplicates = new ArrayList<>();
  private final Cluster cluster;
  private final Environment environment;
  private final LoadPart part;
  private final List<Row> rows;
  private boolean stopped;

  record Row(Key key, Version version) {}

  SimulatedLoader(Cluster cluster, LoadPart part, List<Row> rows) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.part = part;
    this.rows = rows;
  }

  /** The parts must be registered in the order of their indexes. */
  SimulatedLoader registerRows() {
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      if (!cluster.timelines.getTimeline(row.key()).hasVersion(1)) {
        long sequence = LoadRow.toSequence(part.getRange().first() + index);
        cluster.timelines.registerRow(row.key(), row.version(), /* origin= */ 0, sequence);
      }
    }
    return this;
  }

  void start() {
    if (stopped) {
      return;
    }
    environment.loop.schedule(environment.drawDuration(200 * MILLISECOND, 2 * SECOND), this::start);
    cluster
        .selectLeader(cluster.drawSite())
        .run(replica -> replica.handleCommand(new SiteCommand.FinishRestore()));
    sendBatch(LoadBatch.createQuery(part, /* endsLoad= */ false), this::handleQueryResult);
  }

  void stop() {
    stopped = true;
  }

  private void handleQueryResult(LoadResult result) {
    if (result.outcome() != Outcome.STORED || stopped) {
      return;
    }
    if (result.synced().isAll()) {
      sendBatch(LoadBatch.createQuery(part, /* endsLoad= */ true), _ -> {});
    }
    long rowsEnd = part.getRange().first() + rows.size();
    for (RowRanges.Range missing : result.synced().findMissing(part.getRange()).ranges()) {
      for (long first = missing.first(); first < missing.end(); ) {
        long end = first + 1 + environment.random.nextInt(4);
        end = end >= rowsEnd ? missing.end() : Math.min(end, missing.end());
        LoadBatch batch = createBatch(new RowRanges.Range(first, end));
        if (environment.drawBoolean(0.6)) {
          environment.loop.schedule(
              environment.drawDuration(MILLISECOND, SECOND), () -> sendBatch(batch, _ -> {}));
        }
        first = end;
      }
    }
  }

  LoadBatch createBatch(RowRanges.Range range) {
    ByteSink encoded = new ByteSink(0);
    for (int index = 0; index < rows.size(); index++) {
      long rowNumber = part.getRange().first() + index;
      if (range.contains(rowNumber)) {
        Version version = rows.get(index).version();
        byte[] record = RecordFormat.createHeader(1, version.masterSite());
        record = RecordFormat.withOnlyFields(record, version.encodeFields());
        RecordFormat.setState(record, 1, version.masterSite(), /* present= */ true);
        RecordFormat.setLastMutation(record, /* origin= */ 0, LoadRow.toSequence(rowNumber));
        RecordFormat.setWriter(record, version.masterSite(), 0);
        encoded.put(LoadRow.encode(rows.get(index).key(), record));
      }
    }
    return LoadBatch.create(part, range, encoded);
  }

  void sendBatch(LoadBatch batch, Consumer<LoadResult> onResult) {
    Consumer<LoadResult> recordResult =
        result -> {
          outcomes.add(result.outcome());
          duplicates.addAll(result.duplicates());
          environment.loop.schedule(MILLISECOND, () -> onResult.accept(result));
        };
    cluster
        .selectLeader(cluster.drawSite())
        .run(replica -> replica.handleLoad(LoadBatch.parse(batch.bytes()), recordResult));
  }
}
