package io.lineal.simulator;

import static io.lineal.simulator.Violation.require;

import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.simulator.ReplyChecker.Attempt;
import java.util.Map;

/** The checks of {@link ReplyChecker} for the reply to a write. */
final class WriteReplyChecker {
  private final Environment environment;
  private final Timelines timelines;
  private final ReplyChecker replies;
  private final boolean importsByValue;

  WriteReplyChecker(
      Environment environment, Timelines timelines, ReplyChecker replies, boolean importsByValue) {
    this.environment = environment;
    this.timelines = timelines;
    this.replies = replies;
    this.importsByValue = importsByValue;
  }

  void checkWrite(Attempt attempt, Write write, Reply reply) {
    if (reply.status() == Status.OK
        && replies.isTakenOver(attempt.node())
        && write.version != reply.getVersion()) {
      checkLostAcknowledgement(write, reply);
      return;
    }
    switch (reply.status()) {
      case OK -> checkAcknowledgement(attempt, write, reply);
      case UNKNOWN -> {}
      case CONDITION_FAILED, UNCHANGED, NOT_AN_INTEGER, OVERFLOW -> {
        checkUnappliedWrite(attempt, write, reply);
        checkRefusal(write, reply);
      }
      default -> checkRefusal(write, reply);
    }
  }

  private void checkLostAcknowledgement(Write write, Reply reply) {
    require(
        write.lostVersions.contains(reply.getVersion()),
        "acknowledged but not committed",
        "%s got %s",
        write,
        reply);
    require(
        write.request.siteCount() <= timelines.takeoverChecker.countTakenOverSites(),
        "multi-site write lost",
        "%s got %s",
        write,
        reply);
  }

  private void checkAcknowledgement(Attempt attempt, Write write, Reply reply) {
    require(
        write.isCommitted() && write.version == reply.getVersion(),
        "acknowledged but not committed",
        "%s got %s; it committed version %d",
        write,
        reply,
        write.version);
    Version version = timelines.getVersion(attempt.key(), write.version);
    require(
        write.request.operation() != Operation.UPDATE
            || reply.affectedCount() == version.affectedCount(),
        "wrong affected count",
        "%s got %d; expected %s",
        write,
        reply.affectedCount(),
        version);
    if (write.request.operation() == Operation.INCREMENT) {
      checkIncrement(write, reply, version);
      environment.count(
          Coverage.DUPLICATE_INCREMENT, attempt.latestFloor() > write.version ? 1 : 0);
    }
    long siteCount = timelines.getTimeline(attempt.key()).countSitesThatLogged(write.version);
    require(
        siteCount >= write.request.siteCount(),
        "too few sites",
        "%s is in %d sites' queues",
        write,
        siteCount);
    environment.count(Coverage.ACKNOWLEDGED_WRITE);
    environment.count(
        Coverage.DUPLICATE_ACKNOWLEDGED, attempt.latestFloor() >= write.version ? 1 : 0);
    environment.count(Coverage.MULTI_SITE_ACKNOWLEDGED, write.request.siteCount() > 1 ? 1 : 0);
    write.acknowledged = true;
    replies.raiseSiteFloor(attempt, write.version);
  }

  /** T1: every attempt gets the value at the increment's own version. */
  private static void checkIncrement(Write write, Reply reply, Version version) {
    String name = Version.decodeField(write.request.fields(), 0).getKey();
    Map.Entry<String, String> field =
        Version.decodeField(reply.record(), RecordFormat.HEADER_BYTES);
    require(
        field.getKey().equals(name) && field.getValue().equals(version.fields().get(name)),
        "wrong increment result",
        "%s got %s; expected %s",
        write,
        field,
        version);
  }

  private static boolean isRejectedBy(Version version, WriteRequest request, Status status) {
    Status fieldStatus = version.evaluateField(request);
    if (fieldStatus != Status.OK || request.operation() == Operation.INCREMENT) {
      return status == fieldStatus;
    }
    Version result = version.apply(request, version.masterSite());
    return status == Status.UNCHANGED
        && !ExpiryChecker.changesExpiry(request, version)
        && result.isPresent() == version.isPresent()
        && result.fields().equals(version.fields());
  }

  /** C6, T1: the reply is a read of the latest version, which this write had not produced. */
  private void checkUnappliedWrite(Attempt attempt, Write write, Reply reply) {
    Version version = timelines.checkHeader(attempt.key(), reply.record());
    WriteRequest request = write.request;
    long number = replies.resolveVersion(attempt.key(), version.number(), attempt.latestFloor());
    replies.requireAtLeast("stale " + reply.status(), attempt.key(), number, attempt.latestFloor());
    timelines.expiryChecker.requireUnexpired(
        "rejected by an expired record", version, attempt.startMillis());
    boolean isConditionMet = request.isConditionMet(version.number(), version.isPresent());
    require(
        reply.status() == Status.CONDITION_FAILED
            ? !isConditionMet
            : isConditionMet && isRejectedBy(version, request, reply.status()),
        "wrong " + reply.status(),
        "%s at %s",
        write,
        version);
    require(
        !write.isCommitted() || write.version > number || replies.isTakenOver(attempt.node()),
        "duplicate not detected",
        "%s committed version %d, and then got %s",
        write,
        write.version,
        reply);
    require(
        request.siteCount() == 1
            || version.number() == 0
            || !importsByValue
            || replies.isTakenOver(attempt.node())
            || timelines.getTimeline(attempt.key()).countSitesThatLogged(version.number())
                >= request.siteCount(),
        "too few sites",
        "%s got %s",
        write,
        reply);
    environment.count(Coverage.CONDITION_FAILED, isConditionMet ? 0 : 1);
    environment.count(Coverage.NOT_AN_INTEGER, reply.status() == Status.NOT_AN_INTEGER ? 1 : 0);
    environment.count(Coverage.OVERFLOW, reply.status() == Status.OVERFLOW ? 1 : 0);
    environment.count(
        Coverage.FIELD_NOT_ABSENT,
        isConditionMet && request.operation() == Operation.SET_IF_ABSENT ? 1 : 0);
  }

  private void checkRefusal(Write write, Reply reply) {
    environment.count(Coverage.QUEUE_FULL, reply.status() == Status.QUEUE_FULL ? 1 : 0);
    require(
        --write.openAttemptCount > 0 || !write.isCommitted(),
        "refused write applied",
        "%s committed version %d, and its only open attempt got %s",
        write,
        write.version,
        reply);
  }
}
