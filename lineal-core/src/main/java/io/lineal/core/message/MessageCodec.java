package io.lineal.core.message;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.Formats;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.message.Message.Candidacy;
import io.lineal.core.message.Message.CopyPage;
import io.lineal.core.message.Message.CopyProgress;
import io.lineal.core.message.Message.CopyRequest;
import io.lineal.core.message.Message.EndReply;
import io.lineal.core.message.Message.EndRequest;
import io.lineal.core.message.Message.Forward;
import io.lineal.core.message.Message.ForwardReply;
import io.lineal.core.message.Message.Handover;
import io.lineal.core.message.Message.Heartbeat;
import io.lineal.core.message.Message.KeepAlive;
import io.lineal.core.message.Message.MutationPage;
import io.lineal.core.message.Message.MutationRequest;
import io.lineal.core.message.Message.PrefixRequest;
import io.lineal.core.message.Message.Push;
import io.lineal.core.message.Message.RepairReply;
import io.lineal.core.message.Message.RepairRequest;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.message.Message.StandbyStatus;
import io.lineal.core.message.Message.StreamBatch;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.Stream;

/** Encodes a message as a format version, a type, and its components in declaration order. */
@SuppressWarnings("EnumOrdinal") // The order of the protocol's enums is part of the wire format.
public final class MessageCodec {
  public static final int FORMAT_VERSION = 5;

  private static final int PUSH = 1;
  private static final int HEARTBEAT = 2;
  private static final int STANDBY_STATUS = 3;
  private static final int CANDIDACY = 4;
  private static final int HANDOVER = 5;
  private static final int SITE_STATUS = 6;
  private static final int STREAM_BATCH = 7;
  private static final int FORWARD = 8;
  private static final int FORWARD_REPLY = 9;
  private static final int COPY_REQUEST = 10;
  private static final int COPY_PAGE = 11;
  private static final int KEEP_ALIVE = 12;
  private static final int COPY_PROGRESS = 13;
  private static final int MUTATION_REQUEST = 14;
  private static final int MUTATION_PAGE = 15;
  private static final int PACKED_PUSH = 16;
  private static final int PACKED_STREAM_BATCH = 17;
  private static final int PING = 20;
  private static final int PONG = 21;
  private static final int END_REQUEST = 24;
  private static final int END_REPLY = 25;
  private static final int REPAIR_REQUEST = 30;
  private static final int REPAIR_REPLY = 31;
  private static final int DIGEST_REQUEST = 32;
  private static final int DIGEST_REPLY = 33;
  private static final int AUDIT_REQUEST = 34;
  private static final int AUDIT_PAGE = 35;
  private static final int HOT_KEYS = 36;
  private static final int MEMBERSHIP_REQUEST = 40;
  private static final int MEMBERSHIP_REPLY = 41;
  private static final int PREFIX_REQUEST = 50;
  private static final int CALL_PROBE = 51;
  private static final int CALL_PROBE_REPLY = 52;
  private static final int LOAD_REQUEST = 90;
  private static final int LOAD_REPLY = 91;
  private static final int CHANGES_REQUEST = 70;
  private static final int CHANGES_REPLY = 71;
  private static final int COMMIT = 80;
  private static final int STATUS_REQUEST = 81;
  private static final int SHARD_HEARTBEAT = 82;

  private static final Impairment[] IMPAIRMENTS = Impairment.values();
  private static final Status[] STATUSES = Status.values();

  private MessageCodec() {}

  public static byte[] encode(Message message) {
    // A large payload is always last, so the sink grows once, to the exact size.
    ByteSink output = new ByteSink(128).putByte(FORMAT_VERSION);
    switch (message) {
      case Push push -> {
        boolean isPacked = push.packedEntry().length > 0;
        output.putByte(isPacked ? PACKED_PUSH : PUSH).putLong(push.epoch());
        output.putLong(push.position()).putLong(push.appliedPosition());
        output.putSized(isPacked ? push.packedEntry() : push.entry());
      }
      case Heartbeat heartbeat -> StatusCodec.writeHeartbeat(output.putByte(HEARTBEAT), heartbeat);
      case StandbyStatus status ->
          StatusCodec.writeStandbyStatus(output.putByte(STANDBY_STATUS), status);
      case KeepAlive keepAlive -> {
        output.putByte(KEEP_ALIVE).putLong(keepAlive.epoch());
        output.putLong(keepAlive.starvationNanos()).putInt(keepAlive.stableSites());
      }
      case Message.MembershipRequest request ->
          output.putByte(MEMBERSHIP_REQUEST).putLong(request.pauseCount());
      case Message.MembershipReply reply -> {
        output.putByte(MEMBERSHIP_REPLY).putLong(reply.pauseCount()).putByte(reply.site());
        reply.cursor().write(output.putBoolean(reply.confirmed()));
        reply.membership().write(output);
      }
      case Message.Commit commit ->
          output.putByte(COMMIT).putLong(commit.epoch()).putLong(commit.position());
      case Message.StatusRequest request -> output.putByte(STATUS_REQUEST).putByte(request.site());
      case Message.ShardHeartbeat heartbeat -> {
        output.putByte(SHARD_HEARTBEAT).putBoolean(heartbeat.receiving());
        output.putSized(heartbeat.steadyPartitions().toByteArray());
      }
      case Message.Ping ping -> output.putByte(PING).putLong(ping.token());
      case Message.ChangesRequest request -> {
        output.putByte(CHANGES_REQUEST).putByte(request.site()).putLong(request.senderEpoch());
        request.cursor().write(output.putLong(request.receiverEpoch()).putLong(request.round()));
      }
      case Message.ChangesReply reply -> {
        output.putByte(CHANGES_REPLY).putByte(reply.site()).putLong(reply.senderEpoch());
        output.putLong(reply.round()).putBoolean(reply.validated()).putBoolean(reply.lagging());
        output.putLong(reply.membershipHash()).putLong(reply.masterMillis());
        output.putLong(reply.startSequence()).putSized(reply.keyHashes());
      }
      case Message.CallProbe probe ->
          output.putByte(CALL_PROBE).putLong(probe.senderEpoch()).putLong(probe.requestCount());
      case Message.CallProbeReply reply ->
          output
              .putByte(CALL_PROBE_REPLY)
              .putByte(reply.site())
              .putLong(reply.senderEpoch())
              .putLong(reply.requestCount());
      case Message.Pong pong ->
          output
              .putByte(PONG)
              .putByte(pong.site())
              .putLong(pong.pingToken())
              .putLong(pong.clocks().wallMillis())
              .putLong(pong.clocks().trustedMillis())
              .putLong(pong.clocks().deletionLimitMillis());
      case Candidacy candidacy ->
          output.putByte(CANDIDACY).putLong(candidacy.position()).putBoolean(candidacy.impaired());
      case Handover handover -> {
        output.putByte(HANDOVER).putLong(handover.epoch()).putBoolean(handover.leaseReleased());
        output.putByte(handover.cause().ordinal()).putInt(handover.peakReadRate());
      }
      case SiteStatus status -> StatusCodec.writeSiteStatus(output.putByte(SITE_STATUS), status);
      case StreamBatch batch -> {
        ChangeRun run = batch.mutations();
        output.putByte(run.isPacked() ? PACKED_STREAM_BATCH : STREAM_BATCH).putByte(batch.origin());
        output.putLong(batch.subscriberEpoch()).putLong(batch.subscriptionId());
        output.putLong(batch.lastSequence());
        output.putSized(run.getSentBytes());
      }
      case Forward forward -> RequestCodec.writeForward(output.putByte(FORWARD), forward);
      case ForwardReply reply -> {
        output.putByte(FORWARD_REPLY).putLong(reply.senderEpoch()).putLong(reply.requestId());
        output.putByte(reply.status().ordinal()).putInt(reply.affectedCount());
        output.putSized(reply.record()).putSized(reply.copy());
      }
      case CopyRequest request -> CopyCodec.writeCopyRequest(output.putByte(COPY_REQUEST), request);
      case CopyProgress progress ->
          CopyCodec.writeCopyProgress(output.putByte(COPY_PROGRESS), progress);
      case MutationRequest request ->
          output
              .putByte(MUTATION_REQUEST)
              .putLong(request.requestId())
              .putLong(request.firstSequence());
      case MutationPage page -> {
        byte[] mutations = page.mutations();
        output.putByte(MUTATION_PAGE).putLong(page.requestId()).putBoolean(mutations != null);
        if (mutations != null) {
          output.putSized(mutations);
        }
      }
      case EndRequest request -> output.putByte(END_REQUEST).putLong(request.requestId());
      case EndReply reply -> {
        output.putByte(END_REPLY).putLong(reply.requestId()).putByte(reply.site());
        reply.end().write(output.putLong(reply.wallMillis()));
        reply.membership().write(output);
      }
      case PrefixRequest request -> {
        request.prefix().write(output.putByte(PREFIX_REQUEST));
        output.putByte(request.homeSite()).putLong(request.recordVersion());
      }
      case Message.DigestRequest request -> {
        output.putByte(DIGEST_REQUEST).putLong(request.epoch()).putLong(request.appliedPosition());
        output.putSized(request.key().getBytes());
      }
      case Message.DigestReply reply -> CopyCodec.writeDigest(output.putByte(DIGEST_REPLY), reply);
      case Message.AuditRequest request -> {
        request.base().write(output.putByte(AUDIT_REQUEST).putLong(request.requestId()));
        CopyCodec.writePosition(output, request.from());
      }
      case Message.AuditPage page -> {
        CopyCodec.writeOptionalPosition(
            output.putByte(AUDIT_PAGE).putLong(page.requestId()), page.next());
        output.putInt(page.digests().size());
        page.digests().forEach(digest -> CopyCodec.writeDigest(output, digest));
      }
      case Message.LoadRequest request -> {
        output.putByte(LOAD_REQUEST).putLong(request.requestId()).putBoolean(request.isForSite());
        output.putSized(request.batch().bytes());
      }
      case Message.LoadReply reply ->
          reply.result().write(output.putByte(LOAD_REPLY).putLong(reply.requestId()));
      case Message.HotKeys hotKeys -> {
        output.putByte(HOT_KEYS).putInt(hotKeys.keys().size());
        hotKeys.keys().forEach(key -> output.putSized(key.getBytes()));
      }
      case RepairRequest request ->
          output.putByte(REPAIR_REQUEST).putSized(request.key().getBytes());
      case RepairReply reply ->
          output.putByte(REPAIR_REPLY).putSized(reply.key().getBytes()).putSized(reply.record());
      case CopyPage page -> {
        output.putByte(COPY_PAGE).putLong(page.receiverStartId()).putLong(page.pageId());
        CopyCodec.writeFilePosition(output, page.filePosition());
        CopyCodec.writeOptionalPosition(output, page.next());
        output.putSized(page.copies());
      }
    }
    return output.finish();
  }

  public static Message decode(byte[] bytes) {
    ByteBuffer input = Formats.open(bytes, FORMAT_VERSION, "peer message");
    int type = input.get();
    return switch (type) {
      case PUSH -> new Push(input.getLong(), input.getLong(), input.getLong(), readSized(input));
      case PACKED_PUSH -> readPackedPush(input);
      case HEARTBEAT -> StatusCodec.readHeartbeat(input);
      case STANDBY_STATUS -> StatusCodec.readStandbyStatus(input);
      case KEEP_ALIVE -> new KeepAlive(input.getLong(), input.getLong(), input.getInt());
      case MEMBERSHIP_REQUEST -> new Message.MembershipRequest(input.getLong());
      case MEMBERSHIP_REPLY ->
          new Message.MembershipReply(
              input.getLong(),
              input.get(),
              readBoolean(input),
              SequenceVector.read(input),
              Membership.read(input));
      case COMMIT -> new Message.Commit(input.getLong(), input.getLong());
      case STATUS_REQUEST -> new Message.StatusRequest(input.get());
      case SHARD_HEARTBEAT ->
          new Message.ShardHeartbeat(readBoolean(input), BitSet.valueOf(readSized(input)));
      case PING -> new Message.Ping(input.getLong());
      case PONG ->
          new Message.Pong(
              input.get(),
              input.getLong(),
              new ClockReading(input.getLong(), input.getLong(), input.getLong()));
      case CHANGES_REQUEST ->
          new Message.ChangesRequest(
              input.get(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              SequenceVector.read(input));
      case CHANGES_REPLY ->
          new Message.ChangesReply(
              input.get(),
              input.getLong(),
              input.getLong(),
              readBoolean(input),
              readBoolean(input),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              readSized(input));
      case CALL_PROBE -> new Message.CallProbe(input.getLong(), input.getLong());
      case CALL_PROBE_REPLY ->
          new Message.CallProbeReply(input.get(), input.getLong(), input.getLong());
      case CANDIDACY -> new Candidacy(input.getLong(), readBoolean(input));
      case HANDOVER ->
          new Handover(input.getLong(), readBoolean(input), readImpairment(input), input.getInt());
      case SITE_STATUS -> StatusCodec.readSiteStatus(input);
      case STREAM_BATCH, PACKED_STREAM_BATCH ->
          new StreamBatch(
              input.get(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              type == STREAM_BATCH
                  ? ChangeRun.of(readSized(input))
                  : ChangeRun.unpack(readSized(input), Transport.MAX_MESSAGE_BYTES));
      case FORWARD -> RequestCodec.readForward(input);
      case FORWARD_REPLY ->
          new ForwardReply(
              input.getLong(),
              input.getLong(),
              STATUSES[input.get()],
              input.getInt(),
              readSized(input),
              readSized(input));
      case COPY_REQUEST -> CopyCodec.readCopyRequest(input);
      case COPY_PROGRESS -> CopyCodec.readCopyProgress(input);
      case PREFIX_REQUEST -> new PrefixRequest(KeyPrefix.read(input), input.get(), input.getLong());
      case DIGEST_REQUEST ->
          new Message.DigestRequest(input.getLong(), input.getLong(), Key.wrap(readSized(input)));
      case DIGEST_REPLY -> CopyCodec.readDigest(input);
      case AUDIT_REQUEST ->
          new Message.AuditRequest(
              input.getLong(), SequenceVector.read(input), CopyCodec.readPosition(input));
      case AUDIT_PAGE ->
          new Message.AuditPage(
              input.getLong(),
              readBoolean(input) ? CopyCodec.readPosition(input) : null,
              Stream.generate(() -> CopyCodec.readDigest(input))
                  .limit(Formats.readCount(input))
                  .toList());
      case LOAD_REQUEST ->
          new Message.LoadRequest(
              input.getLong(), readBoolean(input), LoadBatch.parse(readSized(input)));
      case LOAD_REPLY -> new Message.LoadReply(input.getLong(), LoadResult.read(input));
      case HOT_KEYS ->
          new Message.HotKeys(
              Stream.generate(() -> Key.wrap(readSized(input)))
                  .limit(Formats.readCount(input))
                  .toList());
      case REPAIR_REQUEST -> new RepairRequest(Key.wrap(readSized(input)));
      case REPAIR_REPLY -> new RepairReply(Key.wrap(readSized(input)), readSized(input));
      case MUTATION_REQUEST -> new MutationRequest(input.getLong(), input.getLong());
      case MUTATION_PAGE ->
          new MutationPage(input.getLong(), readBoolean(input) ? readSized(input) : null);
      case END_REQUEST -> new EndRequest(input.getLong());
      case END_REPLY ->
          new EndReply(
              input.getLong(),
              input.get(),
              input.getLong(),
              SequenceVector.read(input),
              Membership.read(input));
      case COPY_PAGE ->
          new CopyPage(
              input.getLong(),
              input.getLong(),
              CopyCodec.readFilePosition(input),
              readBoolean(input) ? CopyCodec.readPosition(input) : null,
              readSized(input));
      default -> throw new IllegalStateException("peer message has unknown type " + type);
    };
  }

  private static Push readPackedPush(ByteBuffer input) {
    long epoch = input.getLong();
    long position = input.getLong();
    long appliedPosition = input.getLong();
    byte[] packedEntry = readSized(input);
    return new Push(epoch, position, appliedPosition, LogEntry.unpack(packedEntry), packedEntry);
  }

  static Impairment readImpairment(ByteBuffer input) {
    return IMPAIRMENTS[input.get()];
  }

  static boolean readBoolean(ByteBuffer input) {
    return input.get() != 0;
  }

  static byte[] readSized(ByteBuffer input) {
    byte[] bytes = new byte[Formats.readCount(input)];
    input.get(bytes);
    return bytes;
  }
}
