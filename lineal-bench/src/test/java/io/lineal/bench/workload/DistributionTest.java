package io.lineal.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lineal.protocol.Slots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistributionTest {
  private static final int DRAW_COUNT = 1_000_000;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.99, 1, 1.5, 3, 1000})
  void zipfMatchesTheExactCumulativeDistribution(double exponent) {
    int rankCount = 100_000;
    ZipfSampler sampler = new ZipfSampler(rankCount, exponent);
    int[] counts = new int[rankCount];
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      counts[sampler.drawRank(Hashes.computeHash(1, draw))]++;
    }

    double total =
        IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
    double error = 0;
    double maxError = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      error += (double) counts[rank] / DRAW_COUNT - Math.pow(rank + 1, -exponent) / total;
      maxError = Math.max(maxError, Math.abs(error));
    }
    assertThat(maxError).isLessThan(0.002);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 360, 1009})
  void rankingIsPermutation(int userCount) throws IOException {
    Ranking ranking = new Ranking(WorkloadFile.readPeak().withRecordCount(userCount), 3);

    assertThat(IntStream.range(0, userCount).map(ranking::getUser).sorted().toArray())
        .isEqualTo(IntStream.range(0, userCount).toArray());
  }

  @Test
  void streamsPartitionTheScheduleAndFollowTheShares() throws IOException {
    Workload workload = WorkloadFile.readPeak().withRecordCount(10_000);
    UserHomes homes = new UserHomes(workload);
    KeyOwnership ownership = KeyOwnership.ofAllKeys(workload);
    // Indexed by 0 for reads and 1 for writes.
    double[] counts = new double[2];
    double[] remoteCounts = new double[2];
    double missingCount = 0;
    for (int thread = 0; thread < 10; thread++) {
      int site = thread / 2;
      RequestStream stream =
          new RequestStream(
              workload,
              DRAW_COUNT,
              homes,
              ownership,
              new ShareSelection(Share.WHOLE),
              site,
              thread % 2,
              2);
      while (stream.hasBacklog(1_000_000_000)) {
        int requestCount = stream.drawBatch(1_000_000_000);
        for (int index = 0; index < requestCount; index++) {
          int kind = stream.getType(index).isWrite() ? 1 : 0;
          counts[kind]++;
          remoteCounts[kind] += homes.getHome(stream.getUser(index)) == site ? 0 : 1;
          missingCount += KeySpace.isMissing(stream.drawReadKeyId(index, 0)) ? 1 : 0;
        }
      }
    }

    assertThat(counts[0] + counts[1]).isEqualTo(DRAW_COUNT);
    assertThat(counts[1] / DRAW_COUNT).isCloseTo(0.07, within(0.001));
    assertThat(remoteCounts[0] / counts[0]).isCloseTo(0.3, within(0.002));
    assertThat(remoteCounts[1] / counts[1]).isCloseTo(0.1, within(0.005));
    assertThat(missingCount / DRAW_COUNT).isCloseTo(0.02, within(0.001));
  }

  @Test
  void sharesPartitionTheScheduleAndSpreadTheHottestKey() throws IOException {
    Workload workload = WorkloadFile.readPeak().withRecordCount(100_000);
    int shareCount = 20;
    int rate = 100_000;
    UserHomes homes = new UserHomes(workload);
    int[] counts = new int[shareCount];
    for (int shareIndex = 0; shareIndex < shareCount; shareIndex++) {
      Share share = new Share(shareIndex + 1, shareCount);
      KeyOwnership ownership = new KeyOwnership(workload, share, shareCount);
      ShareSelection selection = new ShareSelection(share);
      for (int site = 0; site < workload.getSiteCount(); site++) {
        RequestStream stream =
            new RequestStream(workload, rate, homes, ownership, selection, site, 0, 1);
        while (stream.hasBacklog(1_000_000_000)) {
          counts[shareIndex] += stream.drawBatch(1_000_000_000);
        }
      }
    }

    assertThat(IntStream.of(counts).sum()).isEqualTo(rate);
    // The hottest key alone has 1.45 times the mean share's requests.
    assertThat(IntStream.of(counts).max().orElseThrow()).isLessThan(3 * rate / shareCount / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_536, 200_001})
  void sharesNumberTheUsersOfTheirPartitionsConsecutively(int userCount) throws IOException {
    Workload workload = WorkloadFile.readPeak().withRecordCount(userCount);
    KeySpace keySpace = new KeySpace(workload.record());
    for (int number = 1; number <= 3; number++) {
      Share share = new Share(number, 3);
      KeyOwnership ownership = new KeyOwnership(workload, share, 7);
      int[] expected =
          IntStream.range(0, userCount)
              .filter(
                  user ->
                      share.containsPartition(
                          Slots.getPartition(keySpace.createKey(user).getSlot(), 7), 7))
              .toArray();

      assertThat(ownership.streamUsers().sorted().toArray()).isEqualTo(expected);
      assertThat(ownership.streamUsers().map(ownership::findRow).toArray())
          .isEqualTo(IntStream.range(0, expected.length).toArray());
    }
  }

  @Test
  void threadsOfAllSharesSendTheRequestsOfOneGeneratorAcrossShifts() throws IOException {
    Workload workload = WorkloadFile.readPeak().withRecordCount(1000);

    assertThat(listRequests(workload, 3, 2)).isEqualTo(listRequests(workload, 1, 1));
  }

  /** Returns the sorted requests of 200 s at 101 a second, drawn in ticks of 0.7 s. */
  private static List<String> listRequests(Workload workload, int shareCount, int stride) {
    List<String> requests = new ArrayList<>();
    for (int number = 1; number <= shareCount; number++) {
      Share share = new Share(number, shareCount);
      KeyOwnership ownership = new KeyOwnership(workload, share, shareCount);
      UserHomes homes = new UserHomes(workload, ownership);
      ShareSelection selection = new ShareSelection(share);
      for (int thread = 0; thread < stride * workload.getSiteCount(); thread++) {
        int site = thread / stride;
        RequestStream stream =
            new RequestStream(
                workload, 101, homes, ownership, selection, site, thread % stride, stride);
        for (long nanos = 0; nanos < 200_000_000_000L; nanos += 700_000_000) {
          while (stream.hasBacklog(nanos)) {
            for (int index = stream.drawBatch(nanos) - 1; index >= 0; index--) {
              assertThat(stream.getRow(index)).isNotNegative();
              requests.add(
                  stream.getScheduledNanos(index) + " " + stream.getUser(index) + " " + site);
            }
          }
        }
      }
    }
    return requests.stream().sorted().toList();
  }

  @Test
  void smallShareOfTheFullSizeHasFewRows() throws IOException {
    Workload workload = WorkloadFile.readPeak().withRecordCount(400_000_000);
    KeyOwnership ownership = new KeyOwnership(workload, new Share(7, 1024), 1024);

    assertThat(ownership.getRowCount()).isCloseTo(400_000_000 / 1024, within(40_000));
    assertThat(ownership.streamUsers().allMatch(ownership::ownsKey)).isTrue();
  }

  @Test
  void relocationsPreserveTheSiteWeights() throws IOException {
    Workload workload = WorkloadFile.readPeak().withRecordCount(100_000);
    UserHomes homes = new UserHomes(workload);

    IntStream.range(0, DRAW_COUNT).forEach(count -> homes.relocateUser());

    assertThat(IntStream.range(0, 100_000).filter(user -> homes.getHome(user) == 0).count())
        .isBetween(29_000L, 31_000L);
  }
}
