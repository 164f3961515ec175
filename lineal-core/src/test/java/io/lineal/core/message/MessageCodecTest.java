package io.lineal.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.InsertTable;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.PurgeState;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.RowRanges;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.SlotRange;
import io.lineal.core.format.TakeoverState;
import io.lineal.core.spi.FilePosition;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.Request;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  /** A further phase would change the samples, and so their checksum. */
  private static final RestorePhase[] SAMPLED_RESTORE_PHASES = {
    RestorePhase.NONE, RestorePhase.STARTED, RestorePhase.FINISHED
  };

  private static final Status[] VERSION_5_STATUSES =
      EnumSet.range(Status.OK, Status.OVERFLOW).toArray(Status[]::new);

  private final Random random = new Random();

  @Property(seed = "1", tries = 100)
  void decodesWhatItEncodes(@ForAll long seed) {
    random.setSeed(seed);
    List<Message> messages =
        Stream.concat(createMessages().stream(), createVersion6Messages().stream()).toList();

    assertThat(messages.stream().<Class<?>>map(Message::getClass))
        .containsExactlyInAnyOrder(Message.class.getPermittedSubclasses());
    for (Message message : messages) {
      assertThat(MessageCodec.decode(MessageCodec.encode(message)))
          .usingRecursiveComparison()
          .isEqualTo(message);
    }
  }

  /** A rolling upgrade compares only the versions, so the encoding must not change without one. */
  @Test
  void encodingOfVersion5IsUnchanged() {
    random.setSeed(1);
    CRC32C checksum = new CRC32C();
    createMessages().forEach(message -> checksum.update(MessageCodec.encode(message)));

    assertThat(checksum.getValue())
        .as("the checksum of the samples; a released encoding changes only with FORMAT_VERSION")
        .isEqualTo(3644333200L);
  }

  private List<Message> createVersion6Messages() {
    return List.of(
        new Message.Commit(drawLong(), drawLong()),
        new Message.HotKeys(List.of(Key.of("key" + drawLong()), Key.of("other"))),
        new Message.StatusRequest(drawSite()),
        new Message.ShardHeartbeat(
            random.nextBoolean(), BitSet.valueOf(new long[] {drawLong(), drawLong()})),
        new Message.LoadRequest(
            drawLong(),
            random.nextBoolean(),
            LoadBatch.create(
                new LoadPart(0, 3, drawLong(), drawLong()),
                new RowRanges.Range(1, 9),
                new ByteSink(0).put(drawBytes()))),
        new Message.LoadReply(
            drawLong(),
            new LoadResult(
                drawElement(LoadResult.Outcome.values()),
                drawSite(),
                RowRanges.EMPTY.with(new RowRanges.Range(1, 9)).with(new RowRanges.Range(20, 30)),
                List.of(new LoadResult.Duplicate(drawLong(), drawLong())))),
        new Message.ChangesRequest(drawSite(), drawLong(), drawLong(), drawLong(), drawVector()),
        new Message.ChangesReply(
            drawSite(),
            drawLong(),
            drawLong(),
            random.nextBoolean(),
            random.nextBoolean(),
            drawLong(),
            drawLong(),
            random.nextLong(1L << 60),
            new byte[] {1, 2, 3, 4}));
  }

  private List<Message> createMessages() {
    return List.of(
        new Message.Push(drawLong(), drawLong(), drawLong(), drawBytes()),
        new Message.Heartbeat(
            drawLong(),
            new Progress(
                drawLong(),
                drawLong(),
                drawVector(),
                drawVector(),
                drawVector(),
                drawMembership(),
                drawVector()),
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong()),
        new Message.StandbyStatus(
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong(),
            drawVector(),
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextBoolean(),
            drawLong(),
            drawElement(Impairment.values()),
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextInt()),
        new Message.KeepAlive(drawLong(), drawLong(), random.nextInt()),
        new Message.Ping(drawLong()),
        new Message.CallProbe(drawLong(), drawLong()),
        new Message.CallProbeReply(drawSite(), drawLong(), drawLong()),
        new Message.Pong(
            drawSite(),
            drawLong(),
            new ClockReading(
                random.nextInt(Integer.MAX_VALUE),
                random.nextInt(Integer.MAX_VALUE),
                random.nextInt(Integer.MAX_VALUE))),
        new Message.CopyProgress(
            drawVector(), drawVector(), new SlotRange(0, random.nextInt(100)).split(16)),
        new Message.Candidacy(drawLong(), random.nextBoolean()),
        new Message.Handover(
            drawLong(), random.nextBoolean(), drawElement(Impairment.values()), random.nextInt()),
        new Message.PrefixRequest(KeyPrefix.of("key" + drawLong()), drawSite(), drawLong()),
        new Message.DigestRequest(drawLong(), drawLong(), Key.of("key" + drawLong())),
        new Message.DigestReply(
            Key.of("key" + drawLong()),
            new RecordDigest(drawLong(), drawSite(), drawLong(), drawLong(), random.nextBoolean())),
        new Message.AuditRequest(drawLong(), drawVector(), new ScanPosition(7, drawBytes())),
        new Message.AuditPage(
            drawLong(),
            random.nextBoolean() ? null : new ScanPosition(8, drawBytes()),
            List.of(
                new Message.DigestReply(Key.of("key" + drawLong()), RecordDigest.ABSENT),
                new Message.DigestReply(Key.of("key" + drawLong()), RecordDigest.ABSENT))),
        new Message.RepairRequest(Key.of("key" + drawLong())),
        new Message.RepairReply(Key.of("key" + drawLong()), drawBytes()),
        new Message.MutationRequest(drawLong(), drawLong()),
        new Message.MutationPage(drawLong(), random.nextBoolean() ? drawBytes() : null),
        new Message.EndRequest(drawLong()),
        new Message.EndReply(drawLong(), drawSite(), drawLong(), drawVector(), drawMembership()),
        new Message.SiteStatus(
            drawSite(),
            drawLong(),
            drawLong(),
            drawLong(),
            random.nextBoolean(),
            drawVector(),
            drawVector(),
            drawVector(),
            drawVector(),
            drawVector(),
            drawLong(),
            drawVector(),
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextBoolean(),
            drawMembership(),
            new Message.RecoveryStatus(
                drawSiteSet(),
                random.nextBoolean(),
                random.nextBoolean(),
                drawVector(),
                drawVector(),
                drawVector()),
            new Message.RoundTripProbe(drawLong(), drawLong(), drawLong(), drawLong())),
        new Message.StreamBatch(
            drawSite(), drawLong(), drawLong(), drawLong(), ChangeRun.of(drawBytes())),
        new Message.Forward(
            drawSite(),
            drawLong(),
            drawLong(),
            drawLong(),
            drawLong(),
            random.nextBoolean(),
            drawSite(),
            drawLong(),
            random.nextBoolean(),
            drawRequest()),
        new Message.ForwardReply(
            drawLong(),
            drawLong(),
            drawElement(VERSION_5_STATUSES),
            random.nextInt(),
            drawBytes(),
            drawBytes()),
        new Message.MembershipRequest(drawLong()),
        new Message.MembershipReply(drawLong(), 3, true, drawVector(), drawMembership()),
        new Message.CopyRequest(
            drawLong(),
            drawLong(),
            drawVector(),
            drawVector(),
            drawLong(),
            drawLong(),
            new FilePosition(drawLong(), drawLong()),
            drawPosition(),
            random.nextInt(),
            random.nextInt(),
            random.nextBoolean()),
        new Message.CopyPage(
            drawLong(),
            drawLong(),
            new FilePosition(drawLong(), drawLong()),
            random.nextBoolean() ? drawPosition() : null,
            drawBytes()));
  }

  private Request drawRequest() {
    Key key = Key.of("user:" + drawLong());
    return random.nextBoolean()
        ? new ReadRequest(drawLong(), key, drawLong(), drawElement(ReadLevel.values()), drawLong())
        : new WriteRequest(
            drawLong(),
            key,
            drawLong(),
            drawLong(),
            drawElement(Operation.values()),
            drawBytes(),
            drawLong(),
            drawSite(),
            drawSite() - 1,
            random.nextBoolean()
                ? ExpiryChange.DEFAULT
                : new ExpiryChange(
                    ExpiryChange.Kind.AFTER,
                    random.nextLong(1, 1L << 40),
                    drawElement(ExpiryChange.Condition.values())),
            WriteRequest.NO_PREDECESSOR,
            random.nextBoolean()
                ? null
                : new IdempotencyStamp(
                    random.nextLong(1, 1L << 48), drawLong(), random.nextInt(256)));
  }

  private List<LostRange> drawLostRanges() {
    return Stream.generate(
            () ->
                new LostRange(
                    drawSite(),
                    drawLong(),
                    drawLong(),
                    drawLong(),
                    drawElement(LostRange.Kind.values())))
        .limit(random.nextInt(3))
        .toList();
  }

  private Membership drawMembership() {
    return new Membership(
        drawLong(),
        Stream.generate(
                () ->
                    new Member(
                        random.nextInt(),
                        drawLong(),
                        random.nextInt(),
                        drawElement(Member.Phase.values()),
                        drawElement(Member.Drain.values()),
                        drawElement(SAMPLED_RESTORE_PHASES),
                        new TakeoverState(
                            drawSiteSet(), drawLong(), drawLostRanges(), drawLong(), drawSite())))
            .limit(3)
            .toList(),
        new InsertTable(
            List.of(
                InsertRecord.createDefault(drawLong(), drawSite(), drawVector()),
                new InsertRecord(
                    KeyPrefix.of("é:"), drawSite(), drawLong(), drawSite(), drawVector()))),
        drawLostRanges(),
        drawLong(),
        random.nextBoolean() ? PurgeState.NONE : drawPurgeState(),
        FormatLevel.PREVIOUS,
        /* keyFloorMillis= */ 0);
  }

  private PurgeState drawPurgeState() {
    PurgeRound completed =
        new PurgeRound(random.nextInt(1, 1000), drawLong(), drawLong(), drawVector(), drawVector());
    PurgeRound latest =
        new PurgeRound(completed.number() + 1, drawLong(), drawLong(), drawVector(), drawVector());
    PurgeState open =
        new PurgeState(
            completed, latest, drawSiteSet(), drawSiteSet(), drawVector(), drawSiteSet());
    return random.nextBoolean() ? open : open.completeRound();
  }

  private SiteSet drawSiteSet() {
    return SiteSet.select(_ -> random.nextBoolean());
  }

  private ScanPosition drawPosition() {
    return new ScanPosition(random.nextInt(), drawBytes());
  }

  private SequenceVector drawVector() {
    SequenceVector vector = new SequenceVector(3);
    Stream.of(0, 1, 2).forEach(origin -> vector.set(origin, drawLong()));
    return vector;
  }

  private byte[] drawBytes() {
    byte[] bytes = new byte[random.nextInt(300)];
    random.nextBytes(bytes);
    return bytes;
  }

  private <T> T drawElement(T[] values) {
    return values[random.nextInt(values.length)];
  }

  private int drawSite() {
    return random.nextInt(16);
  }

  private long drawLong() {
    return random.nextLong();
  }
}
