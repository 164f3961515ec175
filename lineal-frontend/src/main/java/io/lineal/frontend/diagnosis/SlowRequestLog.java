package io.lineal.frontend.diagnosis;

import static java.util.Objects.requireNonNull;

import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.WriteRequest;
import io.lineal.security.AccessPolicy;
import io.lineal.status.KeyText;
import io.lineal.status.SlowRequestReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The slow requests of one node's last ten minutes, in memory only. Each period keeps the slowest
 * few for each main cause, so that ordinary WAN round trips displace no slow disk read.
 * Thread-safe.
 */
public final class SlowRequestLog {
  static final int MAX_ENTRIES_PER_CAUSE = 5;
  private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

  private record Item(long sequence, Key key, long totalNanos, SlowRequestReport.Entry entry) {}

  /** The slowest requests of one period and cause. */
  private static final class Ranking {
    final PriorityQueue<Item> items =
        new PriorityQueue<>(Comparator.comparingLong(Item::totalNanos));

    /** Read without the lock, so that a request which is not kept takes none. */
    volatile long minNanos;
  }

  private record Period(long startNanos, Map<WaitCause, Ranking> rankings) {
    Ranking getRanking(WaitCause cause) {
      return requireNonNull(rankings.get(cause));
    }
  }

  private final Deque<Period> periods = new ArrayDeque<>();
  private final int localSite;
  private final IntFunction<String> siteNames;
  private final LongSupplier nanoClock;
  private volatile Period currentPeriod;
  private long nextSequence;

  SlowRequestLog(int localSite, IntFunction<String> siteNames, LongSupplier nanoClock) {
    this.localSite = localSite;
    this.siteNames = siteNames;
    this.nanoClock = nanoClock;
    this.currentPeriod = createPeriod(nanoClock.getAsLong());
    periods.add(currentPeriod);
  }

  public void addRequest(SlowRequest request) {
    WaitCause cause = findMainCause(request);
    Period period = currentPeriod;
    if (hasEnded(period) || request.totalNanos() > period.getRanking(cause).minNanos) {
      insertRequest(request, cause);
    }
  }

  /** Lists the newest requests that took at least {@code minMillis} and have a visible key. */
  public SlowRequestReport createReport(Predicate<Key> isVisible, int limit, long minMillis) {
    return new SlowRequestReport(
        listItems().stream()
            .filter(item -> item.entry().totalMillis() >= minMillis && isVisible.test(item.key()))
            .sorted(Comparator.comparingLong(Item::sequence).reversed())
            .limit(limit)
            .map(Item::entry)
            .toList());
  }

  synchronized void removeExpiredPeriods() {
    long nowNanos = nanoClock.getAsLong();
    if (hasEnded(currentPeriod)) {
      currentPeriod = createPeriod(nowNanos);
      periods.add(currentPeriod);
    }
    while (nowNanos - periods.getFirst().startNanos() >= RETENTION_NANOS) {
      periods.removeFirst();
    }
  }

  private synchronized List<Item> listItems() {
    removeExpiredPeriods();
    return periods.stream()
        .flatMap(period -> period.rankings().values().stream())
        .flatMap(ranking -> ranking.items.stream())
        .toList();
  }

  private synchronized void insertRequest(SlowRequest request, WaitCause cause) {
    removeExpiredPeriods();
    Ranking ranking = currentPeriod.getRanking(cause);
    ranking.items.add(
        new Item(
            nextSequence++, request.request().key(), request.totalNanos(), createEntry(request)));
    if (ranking.items.size() > MAX_ENTRIES_PER_CAUSE) {
      ranking.items.remove();
      ranking.minNanos = ranking.items.element().totalNanos();
    }
  }

  private boolean hasEnded(Period period) {
    return nanoClock.getAsLong() - period.startNanos() >= PERIOD_NANOS;
  }

  private static Period createPeriod(long startNanos) {
    Map<WaitCause, Ranking> rankings = new EnumMap<>(WaitCause.class);
    for (WaitCause cause : WaitCause.values()) {
      rankings.put(cause, new Ranking());
    }
    return new Period(startNanos, rankings);
  }

  private static WaitCause findMainCause(SlowRequest request) {
    WaitCause mainCause = WaitCause.QUEUEING;
    long maxNanos = 0;
    for (Map.Entry<WaitCause, Long> wait : request.waitNanos().entrySet()) {
      if (wait.getValue() > maxNanos) {
        mainCause = wait.getKey();
        maxNanos = wait.getValue();
      }
    }
    return mainCause;
  }

  private SlowRequestReport.Entry createEntry(SlowRequest request) {
    Map<String, Double> waitMillis = new LinkedHashMap<>();
    request
        .waitNanos()
        .forEach((cause, nanos) -> waitMillis.put(formatName(cause), toMillis(nanos)));
    return new SlowRequestReport.Entry(
        System.currentTimeMillis(),
        switch (request.request()) {
          case ReadRequest read -> "read_" + formatName(read.level());
          case WriteRequest write -> formatName(write.operation());
        },
        KeyText.of(request.request().key()),
        formatName(request.status()),
        toMillis(request.totalNanos()),
        waitMillis,
        findIdentityName(request.client()),
        request.clientSite() == localSite ? null : siteNames.apply(request.clientSite()),
        request.forwardSite() == SlowRequest.NO_SITE
            ? null
            : siteNames.apply(request.forwardSite()));
  }

  private static @Nullable String findIdentityName(Object client) {
    Object sender =
        client instanceof IdentifiedClient identified ? identified.findPolicy() : client;
    return sender instanceof AccessPolicy policy && policy.isServiceIdentity()
        ? policy.getName()
        : null;
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static double toMillis(long nanos) {
    return Math.round(nanos / 1e5) / 10.0;
  }
}
