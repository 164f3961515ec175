package io.lineal.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.bench.verify.Violations.Kind;
import io.lineal.bench.verify.Violations.Violation;
import io.lineal.bench.workload.KeyOwnership;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.Share;
import io.lineal.bench.workload.Workload;
import io.lineal.bench.workload.WorkloadFile;
import io.lineal.client.VersionedRecord;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForeignVersionsTest {
  @Test
  void keepsTheHighestVersionOfEachUserAndSiteWhileItGrows() {
    ForeignVersions versions = new ForeignVersions(2);
    for (int user = 0; user < 50_000; user++) {
      versions.raiseVersion(user, 1, user + 2);
      versions.raiseVersion(user, 1, 1);
    }

    assertThat(IntStream.range(0, 50_000))
        .allMatch(user -> versions.getVersion(user, 1) == user + 2)
        .allMatch(user -> versions.getVersion(user, 0) == 0);
  }

  @Test
  void multiReadOfAnotherSharesKeyMustNotGoBack() throws IOException {
    Workload workload = WorkloadFile.readPeak().withRecordCount(1000);
    ExpectedState state =
        new ExpectedState(workload, 1, new KeyOwnership(workload, new Share(1, 2), 2));
    int user =
        IntStream.range(0, 1000).filter(id -> state.findRow(id) < 0).findFirst().orElseThrow();
    ReadChecker checker = new ReadChecker(state);
    int[] writeIds = state.createLoadedRecord(user).writeIds();

    for (int version : new int[] {3, 3, 2}) {
      byte[] record = state.getThreadCodec().encodeRecord(user, version, 0, writeIds);
      int minVersion = checker.getMinVersion(user, OperationType.MULTI_READ, 0);
      checker.checkRead(
          user,
          OperationType.MULTI_READ,
          0,
          minVersion,
          new VersionedRecord(state.getKeySpace().createKey(user), record));
    }

    assertThat(state.getViolations().getExamples())
        .extracting(Violation::kind)
        .containsExactly(Kind.STALE_MONOTONIC_READ);
  }
}
