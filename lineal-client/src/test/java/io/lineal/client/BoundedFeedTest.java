package io.lineal.client;

import static io.lineal.protocol.PullRequest.UNKNOWN_SEQUENCE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.Status;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition of a site that has applied sequence 5 of each of three sites. */
class BoundedFeedTest {
  private static final int MAX_BATCH_COUNT = 100;
  private static final long UNREACHABLE_SEQUENCE = 1L << 47;
  private static final byte[] SITE_POSITION = encodePosition(/* inSnapshot= */ false, 5, 5, 5);

  private long healthyEnd = 5;

  /** The site that is ahead may have answered where its log ends before it became unreachable. */
  @ParameterizedTest
  @ValueSource(longs = {UNKNOWN_SEQUENCE, 6})
  void snapshotThatIsAheadOfTheSiteEndsAndNamesTheOrigin(long end) throws InterruptedException {
    byte[] position = encodePosition(/* inSnapshot= */ true, 5, 6, 5);
    BoundedFeed feed = openFeed(position, Duration.ZERO, () -> createEnd(5, end, 5));

    readToEnd(feed);

    assertThat(feed.listMissingSites()).containsExactly(1);
    assertThat(feed.getEndTime()).isEmpty();
  }

  @Test
  void siteThatWritesWhileAnotherIsSilentIsNotMissing() throws InterruptedException {
    BoundedFeed feed =
        openFeed(
            SITE_POSITION,
            Duration.ofSeconds(2),
            () -> createEnd(5, healthyEnd++, UNKNOWN_SEQUENCE));

    readToEnd(feed);

    assertThat(feed.listMissingSites()).containsExactly(2);
  }

  /** After its first answer, site 0 has written more than the consumer can ever read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerThatIsSlowerThanTheWritesEndsWithoutTheSilentSite(boolean forBackup)
      throws InterruptedException {
    AtomicLong readCount = new AtomicLong();
    ChangeFeed source =
        new ChangeFeed(
            request ->
                completedFuture(
                    switch (request.start()) {
                      case END ->
                          createEnd(
                              readCount.get() == 0 ? 5 : UNREACHABLE_SEQUENCE, UNKNOWN_SEQUENCE);
                      case CURRENT -> createEnd(UNREACHABLE_SEQUENCE, 5);
                      case SNAPSHOT ->
                          createPage(
                              encodePosition(
                                  /* inSnapshot= */ false, readCount.incrementAndGet(), 5),
                              /* current= */ false);
                    }),
            new FeedPosition(List.of(encodePosition(/* inSnapshot= */ false, 0, 5))),
            PullRequest.Start.SNAPSHOT,
            forBackup);
    BoundedFeed feed = BoundedFeed.open(source, Duration.ofMillis(700));

    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (feed.nextBatch() != null) {
      assertThat(System.nanoTime() - deadlineNanos).isNegative();
    }

    assertThat(feed.listMissingSites()).containsExactly(1);
  }

  @Test
  void pageThatWasCurrentBeforeTheDeadlineMakesNoSiteMissing() throws InterruptedException {
    byte[] oldPosition = encodePosition(/* inSnapshot= */ false, 5, 3, 5);
    AtomicLong pullCount = new AtomicLong();
    ChangeFeed source =
        new ChangeFeed(
            request ->
                completedFuture(
                    request.start() == PullRequest.Start.SNAPSHOT
                            && pullCount.getAndIncrement() == 0
                        ? createPage(oldPosition, /* current= */ true)
                        : createEnd(5, 5, 5)),
            new FeedPosition(List.of(oldPosition)),
            PullRequest.Start.SNAPSHOT,
            /* forBackup= */ false);
    BoundedFeed feed = BoundedFeed.open(source, Duration.ZERO);

    readToEnd(feed);

    assertThat(feed.listMissingSites()).isEmpty();
  }

  /** The request for the site's position fails, as in a long outage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failureAfterTheDeadlineDropsNoBatch(boolean inSnapshot) throws InterruptedException {
    byte[] nextPosition = encodePosition(inSnapshot, 1, 5);
    ChangeFeed source =
        new ChangeFeed(
            request ->
                switch (request.start()) {
                  case END -> completedFuture(createEnd(5, 5));
                  case CURRENT -> failedFuture(new RefusedException(Status.FORBIDDEN));
                  case SNAPSHOT -> completedFuture(createPage(nextPosition, /* current= */ false));
                },
            new FeedPosition(List.of(encodePosition(inSnapshot, 0, 5))),
            PullRequest.Start.SNAPSHOT,
            /* forBackup= */ false);
    BoundedFeed feed = BoundedFeed.open(source, Duration.ZERO);

    assertThat(feed.nextBatch()).isNotNull();
    assertThatThrownBy(feed::nextBatch).isInstanceOf(RefusedException.class);
    assertThat(source.getPosition().getPartitions()).containsExactly(nextPosition);
  }

  private static void readToEnd(BoundedFeed feed) throws InterruptedException {
    for (int batchCount = 0; feed.nextBatch() != null; batchCount++) {
      assertThat(batchCount).isLessThan(MAX_BATCH_COUNT);
    }
  }

  /** The site has nothing beyond {@code position}, and returns it unchanged. */
  private static BoundedFeed openFeed(
      byte[] position, Duration maxSiteDelay, Supplier<ChangePage> ends)
      throws InterruptedException {
    ChangeFeed feed =
        new ChangeFeed(
            request ->
                completedFuture(
                    switch (request.start()) {
                      case END -> ends.get();
                      case CURRENT -> createPage(SITE_POSITION, /* current= */ true);
                      case SNAPSHOT -> createPage(position, Arrays.equals(position, SITE_POSITION));
                    }),
            new FeedPosition(List.of(position)),
            PullRequest.Start.SNAPSHOT,
            /* forBackup= */ false);
    return BoundedFeed.open(feed, maxSiteDelay);
  }

  private static ChangePage createEnd(long... sequences) {
    return createPage(
        encodePosition(/* inSnapshot= */ false, sequences),
        Arrays.stream(sequences).noneMatch(sequence -> sequence == UNKNOWN_SEQUENCE));
  }

  private static ChangePage createPage(byte[] position, boolean current) {
    return new ChangePage(List.of(), position, /* skipped= */ false, current, 1, current ? 1 : 0);
  }

  private static byte[] encodePosition(boolean inSnapshot, long... sequences) {
    ByteBuffer output =
        ByteBuffer.allocate(2 + Long.BYTES * (1 + sequences.length) + (inSnapshot ? 1 : 0))
            .order(ByteOrder.LITTLE_ENDIAN);
    output.put((byte) 2).putLong(1).put((byte) sequences.length);
    Arrays.stream(sequences).forEach(output::putLong);
    return output.array();
  }
}
