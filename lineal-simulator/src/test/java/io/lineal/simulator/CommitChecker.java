package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.Violation.require;

import io.lineal.core.format.Change;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;

/** Checks a committed mutation against the version before it, and against its write. */
final class CommitChecker {
  private final Environment environment;
  private final Timelines timelines;
  private final InsertChecker insertChecker;

  CommitChecker(Environment environment, Timelines timelines, InsertChecker insertChecker) {
    this.environment = environment;
    this.timelines = timelines;
    this.insertChecker = insertChecker;
  }

  void checkOrder(Change mutation, Version previous) {
    int site = mutation.getOrigin();
    require(
        previous.number() == 0
            ? timelines.isFirstVersion(mutation.getVersion())
            : mutation.getVersion() == previous.number() + 1 && site == previous.masterSite(),
        "one write per version",
        "site %d committed version %d of %s after %s",
        site,
        mutation.getVersion(),
        mutation.getKey(),
        previous);
    if (previous.number() == 0) {
      checkInsert(mutation);
    }
  }

  void checkInsert(Change mutation) {
    int site = mutation.getOrigin();
    insertChecker.checkInsert(
        site,
        timelines.getMembership(site).insertTable(),
        mutation.getKey(),
        mutation.getSequence());
  }

  void checkDrainMove(Change mutation, Version previous) {
    require(
        previous.number() > 0 && mutation.getNextMasterSite() != mutation.getOrigin(),
        "unknown write",
        "no client sent version %d of %s",
        mutation.getVersion(),
        mutation.getKey());
    environment.count(Coverage.DRAIN_MOVE);
  }

  void checkCommit(Write write, Change mutation, Version previous) {
    WriteRequest request = write.request;
    int site = mutation.getOrigin();
    require(
        !write.isCommitted(), "at most once", "%s already has version %d", write, write.version);
    require(write.openAttemptCount > 0, "refused write applied", "%s was refused", write);
    require(
        request.isConditionMet(previous.number(), previous.isPresent()),
        "condition ignored",
        "%s committed after %s",
        write,
        previous);
    require(
        previous.evaluateField(request) == Status.OK,
        "field ignored",
        "%s committed after %s",
        write,
        previous);
    require(
        request.masterSite() == WriteRequest.AUTOMATIC_MASTER
            || request.masterSite() == mutation.getNextMasterSite(),
        "wrong master",
        "%s moved the record to site %d",
        write,
        mutation.getNextMasterSite());
    long orderedMillis = mutation.getCommitTimeMillis() - Configuration.getWallOriginMillis(site);
    require(
        orderedMillis <= request.deadlineNanos() / MILLISECOND,
        "ordered after the deadline",
        "%s was ordered at %d ms; its deadline is %d ms",
        write,
        orderedMillis,
        request.deadlineNanos() / MILLISECOND);
  }
}
