package io.lineal.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
  private final List<PullRequest> requests = new ArrayList<>();
  private final Queue<Status> refusals = new ArrayDeque<>();

  @Test
  void positionCoversOnlyReturnedBatches() throws InterruptedException {
    ChangeFeed feed = createFeed(2);

    assertThat(feed.nextBatch().partition()).isZero();

    assertThat(requests).hasSizeGreaterThan(2);
    assertThat(feed.getPosition().getPartitions()).containsExactly(new byte[] {1}, new byte[] {0});
    assertThat(feed.getWatermark()).isEqualTo(Instant.EPOCH);
    feed.nextBatch();
    assertThat(feed.getWatermark()).isEqualTo(Instant.ofEpochMilli(1));
  }

  @Test
  void limitsOutstandingPullsAndServesEveryPartition() throws InterruptedException {
    ChangeFeed feed = createFeed(100);

    for (int count = 1; count <= 100; count++) {
      feed.nextBatch();
      assertThat(requests).hasSize(count + 16);
    }

    assertThat(feed.getWatermark()).isEqualTo(Instant.ofEpochMilli(1));
  }

  @Test
  void retriesOutagesAndReportsOtherRefusals() throws InterruptedException {
    ChangeFeed feed = createFeed(1);
    refusals.addAll(List.of(Status.OVERLOADED, Status.DEADLINE_EXCEEDED, Status.FORBIDDEN));

    assertThatThrownBy(feed::nextBatch).hasMessageContaining("identity");

    assertThat(feed.nextBatch().page().position()).containsExactly(1);
  }

  @Test
  void updateAppliesOnlyToItsBaseAndOnlyOnce() {
    VersionedRecord first =
        createEvent(ChangePage.Kind.IMAGE, 1, new FieldsBuilder().set(toBytes("a"), toBytes("1")))
            .applyTo(null);
    FieldsBuilder changes =
        new FieldsBuilder().remove(toBytes("a")).set(toBytes("b"), toBytes("2"));
    ChangeEvent update = createEvent(ChangePage.Kind.DELTA, 2, changes);

    VersionedRecord second = update.applyTo(first);

    assertThat(update.getRecord().toMap()).isEqualTo(Map.of("b", "2"));
    assertThat(update.getRemovedNames()).containsExactly(toBytes("a"));
    assertThat(second.toMap()).isEqualTo(Map.of("b", "2"));
    assertThat(update.applyTo(second)).isSameAs(second);
    assertThatThrownBy(() -> createEvent(ChangePage.Kind.DELTA, 3, changes).applyTo(first))
        .hasMessageContaining("version 3 cannot be applied");
  }

  @Property(seed = "1", tries = 300)
  void positionRoundTripsAndDetectsDamage(
      @ForAll @Size(min = 1, max = 8) List<@Size(max = 80) byte[]> partitions,
      @ForAll @IntRange(max = 1000) int offset) {
    String text = new FeedPosition(partitions).encode();
    int index = offset % (text.length() - 1); // The last character has unused bits.
    StringBuilder damaged = new StringBuilder(text);
    damaged.setCharAt(index, text.charAt(index) == 'A' ? 'B' : 'A');

    FeedPosition parsed = FeedPosition.parse(text + "\r\n");

    assertThat(parsed.getPartitions()).containsExactlyElementsOf(partitions);
    for (String invalid : List.of(damaged.toString(), text.substring(0, index))) {
      assertThatThrownBy(() -> FeedPosition.parse(invalid))
          .hasMessageStartingWith("invalid feed position");
    }
  }

  private ChangeFeed createFeed(int partitionCount) {
    FeedPosition position = new FeedPosition(Collections.nCopies(partitionCount, new byte[1]));
    return new ChangeFeed(
        this::answerPull, position, PullRequest.Start.SNAPSHOT, /* forBackup= */ false);
  }

  /** A partition's position and watermark count its pages. */
  private CompletableFuture<ChangePage> answerPull(PullRequest request) {
    requests.add(request);
    if (!refusals.isEmpty()) {
      return failedFuture(new RefusedException(refusals.remove()));
    }
    byte next = (byte) (request.position()[0] + 1);
    return completedFuture(new ChangePage(List.of(), new byte[] {next}, false, false, next, next));
  }

  private static ChangeEvent createEvent(ChangePage.Kind kind, long version, FieldsBuilder fields) {
    byte[] encoded = fields.build();
    byte[] record = new byte[RecordFormat.HEADER_BYTES + encoded.length];
    ByteBuffer.wrap(record).put(RecordFormat.HEADER_BYTES, encoded);
    RecordFormat.setState(record, version, 0, true);
    return new ChangeEvent(new ChangePage.Entry(kind, Key.of("key"), 0, record));
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }
}
