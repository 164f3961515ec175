package io.lineal.core.message;

import static io.lineal.core.message.MessageCodec.readBoolean;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.message.Message.Heartbeat;
import io.lineal.core.message.Message.RecoveryStatus;
import io.lineal.core.message.Message.RoundTripProbe;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.message.Message.StandbyStatus;
import java.nio.ByteBuffer;

/** Encodes the periodic messages: heartbeats, and the statuses of standbys and of sites. */
@SuppressWarnings("EnumOrdinal") // The order of each enum is part of the format.
final class StatusCodec {
  private StatusCodec() {}

  static void writeHeartbeat(ByteSink output, Heartbeat heartbeat) {
    heartbeat.applied().write(output.putLong(heartbeat.epoch()));
    output.putLong(heartbeat.firstRetainedPosition()).putLong(heartbeat.expiredPosition());
    output.putLong(heartbeat.pushRestartCount());
    output.putLong(heartbeat.pushedPosition()).putLong(heartbeat.standbyStartId());
    output.putLong(heartbeat.readyPosition()).putLong(heartbeat.fenceWaitNanos());
  }

  static Heartbeat readHeartbeat(ByteBuffer input) {
    return new Heartbeat(
        input.getLong(),
        Progress.read(input),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong());
  }

  static void writeStandbyStatus(ByteSink output, StandbyStatus status) {
    output.putLong(status.epoch()).putLong(status.startId()).putLong(status.pushRestartCount());
    output.putLong(status.receivedPosition()).putLong(status.appliedPosition());
    status.checkpointed().write(output.putLong(status.checkpointPosition()));
    output.putBoolean(status.copying()).putBoolean(status.promotable()).putBoolean(status.warm());
    output.putLong(status.missingImportCount()).putByte(status.impairment().ordinal());
    output.putBoolean(status.storeImpaired()).putBoolean(status.onProbation());
    output.putInt(status.stableSites());
  }

  static StandbyStatus readStandbyStatus(ByteBuffer input) {
    return new StandbyStatus(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        SequenceVector.read(input),
        readBoolean(input),
        readBoolean(input),
        readBoolean(input),
        input.getLong(),
        MessageCodec.readImpairment(input),
        readBoolean(input),
        readBoolean(input),
        input.getInt());
  }

  static void writeSiteStatus(ByteSink output, SiteStatus status) {
    output.putByte(status.site()).putLong(status.epoch()).putLong(status.clockNanos());
    output.putLong(status.confirmedMillis()).putBoolean(status.receiving());
    status.cursor().write(output);
    status.predecessors().write(output);
    status.appended().write(output);
    status.received().write(output);
    status.checkpointed().write(output);
    status.subscriptionIds().write(output.putLong(status.durableSequence()));
    output.putBoolean(status.catchingUp()).putBoolean(status.needsCheckpoint());
    output.putBoolean(status.needsWatermark());
    status.membership().write(output);
    RecoveryStatus recovery = status.recovery();
    recovery.heardSites().write(output);
    output.putBoolean(recovery.retriesExpired()).putBoolean(recovery.standbysLive());
    recovery.required().write(output);
    recovery.copied().write(output);
    recovery.lastCommitMillis().write(output);
    RoundTripProbe probe = status.probe();
    output.putLong(probe.sentNanos()).putLong(probe.echoEpoch());
    output.putLong(probe.echoNanos()).putLong(probe.holdNanos());
  }

  static SiteStatus readSiteStatus(ByteBuffer input) {
    return new SiteStatus(
        input.get(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        readBoolean(input),
        SequenceVector.read(input),
        SequenceVector.read(input),
        SequenceVector.read(input),
        SequenceVector.read(input),
        SequenceVector.read(input),
        input.getLong(),
        SequenceVector.read(input),
        readBoolean(input),
        readBoolean(input),
        readBoolean(input),
        Membership.read(input),
        new RecoveryStatus(
            SiteSet.read(input),
            readBoolean(input),
            readBoolean(input),
            SequenceVector.read(input),
            SequenceVector.read(input),
            SequenceVector.read(input)),
        new RoundTripProbe(input.getLong(), input.getLong(), input.getLong(), input.getLong()));
  }
}
