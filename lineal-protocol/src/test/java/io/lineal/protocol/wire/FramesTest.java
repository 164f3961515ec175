package io.lineal.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final Key KEY = Key.of("user:1");
  private static final byte[] FIELDS =
      new FieldsBuilder().set(new byte[] {'a'}, new byte[] {1, 2}).build();
  private static final List<Frame> SAMPLES =
      List.of(
          new HelloFrame(HelloFrame.CONTROL_SHARD, 7, "cluster"),
          HelloFrame.forClient(1, "token"),
          new ErrorFrame("größe"),
          new WelcomeFrame(-5, 15, 199, Long.MIN_VALUE),
          new PingFrame(1),
          new PongFrame(1, 2),
          new TopologyRequestFrame(),
          new Topology(
              -7,
              List.of("east", "west"),
              1,
              List.of(new Topology.Node(3, "n", "h:1", "h:2", "h:3")),
              List.of(new Topology.Partition(List.of(new Topology.Replica(3, 1, true, 9, false))))),
          new ReadFrame(new ReadRequest(1, KEY, -2, ReadLevel.LATEST, 3), null),
          new ReadFrame(new ReadRequest(1, KEY, -2, ReadLevel.ANY, 3), List.of()),
          new ReadFrame(
              new ReadRequest(1, KEY, -2, ReadLevel.LATEST, 3), null, ReadFrame.Mode.DEFAULT),
          new ReadFrame(
              new ReadRequest(1, KEY, -2, ReadLevel.ANY, 3), null, ReadFrame.Mode.REPLICA),
          new ReadFrame(
              new ReadRequest(1, KEY, -2, ReadLevel.ANY, 3),
              List.of(new byte[] {'a'}, Bytes.EMPTY)),
          new MultiReadFrame(
              List.of(
                  new ReadFrame(new ReadRequest(1, KEY, -2, ReadLevel.ANY, 3), null),
                  new ReadFrame(
                      new ReadRequest(4, Key.of("b"), -2, ReadLevel.LATEST, 0),
                      null,
                      ReadFrame.Mode.DEFAULT))),
          new MultiReadFrame(
              Collections.nCopies(
                  2,
                  new ReadFrame(
                      new ReadRequest(1, KEY, -2, ReadLevel.ANY, 3), List.of(new byte[] {'a'})))),
          new WriteFrame(
              new WriteRequest(
                  1,
                  KEY,
                  2,
                  3,
                  Operation.UPDATE,
                  FIELDS,
                  WriteRequest.IF_TYPE_KEPT,
                  1,
                  WriteRequest.AUTOMATIC_MASTER,
                  ExpiryChange.NEVER,
                  /* predecessorId= */ -4,
                  new IdempotencyStamp(1_800_000_000_000L, -5, 255))),
          new WriteFrame(
              new WriteRequest(
                  1,
                  KEY,
                  2,
                  3,
                  Operation.UPDATE,
                  FIELDS,
                  WriteRequest.IF_PRESENT,
                  2,
                  WriteRequest.AUTOMATIC_MASTER)),
          new WriteFrame(
              new WriteRequest(
                  1,
                  KEY,
                  2,
                  3,
                  Operation.REPLACE,
                  FIELDS,
                  4,
                  2,
                  1,
                  ExpiryChange.at(Instant.ofEpochMilli(ExpiryChange.MAX_EXPIRY_MILLIS))
                      .onlyIf(ExpiryChange.Condition.SET_AND_EARLIER))),
          new ReplyFrame(1, Status.UNKNOWN, 2048, RecordFormat.createHeader(4, 1)),
          new ScanFrame(1, ScanPosition.after(KEY), 100, true),
          new ScanPageFrame(
              1,
              new ScanPage(List.of(new ScanPage.Entry(KEY, FIELDS)), ScanPosition.atSlot(16383))),
          new ScanPageFrame(1, new ScanPage(List.of(), null), true),
          new LoadFrame(1, 1023, FIELDS),
          new PullFrame(1, new PullRequest(1023, FIELDS, PullRequest.Start.END, false)),
          new ChangePageFrame(
              1,
              new ChangePage(
                  List.of(new ChangePage.Entry(ChangePage.Kind.SNAPSHOT, KEY, 2, FIELDS)),
                  FIELDS,
                  true,
                  false,
                  3,
                  4)),
          new StatusRequestFrame(1),
          new StatusFrame(1, "{}"),
          new PeerFrame(PeerFrame.NODE, FIELDS),
          new AdminFrame(7, List.of("drain-storage-node", "a")));

  @Test
  void everyFrameTypeRoundTripsInOneStream() {
    assertThat(SAMPLES).extracting(Frame::getType).contains(FrameType.values());
    ByteBuf stream = Unpooled.buffer();
    SAMPLES.forEach(frame -> Frames.write(stream, frame));
    for (Frame expected : SAMPLES) {
      assertThat(Frames.read(stream, Frames.MAX_LENGTH))
          .usingRecursiveComparison()
          .withEqualsForType(Key::equals, Key.class)
          .isEqualTo(expected);
    }
    assertThat(stream.isReadable()).isFalse();
  }

  @Test
  void incompleteFrameConsumesNothing() {
    for (Frame frame : SAMPLES) {
      ByteBuf encoding = encodeFrame(frame);
      for (int length = 0; length < encoding.readableBytes(); length++) {
        ByteBuf prefix = encoding.slice(0, length);
        assertThat(Frames.read(prefix, Frames.MAX_LENGTH)).isNull();
        assertThat(prefix.readerIndex()).isZero();
      }
    }
  }

  @Test
  void bothReplyEncodersAgree() {
    ByteBuf direct = Unpooled.buffer();
    ReplyFrame.write(direct, 1, Status.OK, 2, Arrays.copyOf(FIELDS, 100), FIELDS.length);
    assertThat(direct).isEqualTo(encodeFrame(new ReplyFrame(1, Status.OK, 2, FIELDS)));
  }

  @Test
  void codesOfVersionTwoAreStable() {
    assertThat(Arrays.toString(FrameType.values()))
        .startsWith(
            "[HELLO, ERROR, WELCOME, PING, PONG, TOPOLOGY_REQUEST, TOPOLOGY, READ, WRITE, REPLY,"
                + " SCAN, SCAN_PAGE, STATUS_REQUEST, STATUS, PEER, ADMIN");
    assertThat(Arrays.toString(Status.values()))
        .startsWith(
            "[OK, UNCHANGED, CONDITION_FAILED, NOT_LEADER, UNREACHABLE, OVERLOADED, QUEUE_FULL,"
                + " DEADLINE_EXCEEDED, VERSION_NOT_FOUND, TOO_LARGE, INVALID, UNKNOWN, FORBIDDEN,"
                + " RESTORING, NOT_AN_INTEGER, OVERFLOW");
    assertThat(Arrays.toString(ReadFrame.Mode.values())).startsWith("[NAMED, DEFAULT, REPLICA");
    assertThat(Arrays.toString(ReadLevel.values())).startsWith("[ANY, MONOTONIC, LATEST");
    assertThat(Arrays.toString(Operation.values()))
        .startsWith("[UPDATE, REPLACE, DELETE, MOVE, INCREMENT, SET_IF_ABSENT, UPDATE_OR_DELETE");
    assertThat(ByteBufUtil.hexDump(encodeFrame(HelloFrame.forClient(2))))
        .isEqualTo("15000000004c494e4c05000200ffffffff0000000000000000");
  }

  @Test
  void framesOfAVersionTwoClientAreAccepted() {
    assertThat(decodeHex("15000000004c494e4c02000200ffffffff0000000000000000"))
        .isEqualTo(HelloFrame.forClient(2));
    assertThat(
            decodeHex(
                "1d00000007"
                    + "0100000000000000"
                    + "0200000000000000"
                    + "0300000000000000"
                    + "01"
                    + "01006b"))
        .isEqualTo(new ReadFrame(new ReadRequest(1, Key.of("k"), 2, ReadLevel.MONOTONIC, 3), null));
  }

  @Test
  void otherVersionIsRefusedByNumber() {
    ByteBuf hello =
        encodeFrame(HelloFrame.forClient(0)).setShortLE(Frames.HEADER_BYTES + Integer.BYTES, 6);
    assertThatThrownBy(() -> Frames.read(hello, Frames.MAX_LENGTH))
        .isInstanceOf(MalformedFrameException.class)
        .hasMessageContaining("protocol version is 6; expected 2 to 5");
  }

  @Property(seed = "1", tries = 3000)
  void damagedFrameIsDecodedOrReportedAsMalformed(
      @ForAll @IntRange(max = 1000) int sampleIndex,
      @ForAll @IntRange(max = 1000) int offset,
      @ForAll @Size(min = 1, max = 4) byte[] damage) {
    ByteBuf encoding = encodeFrame(SAMPLES.get(sampleIndex % SAMPLES.size()));
    int length = encoding.readableBytes();
    for (int index = 0; index < damage.length; index++) {
      encoding.setByte((offset + index) % length, damage[index]);
    }
    try {
      Frame frame = Frames.read(encoding, Frames.MAX_LENGTH);
      assertThat(encoding.readerIndex())
          .isEqualTo(frame == null ? 0 : Integer.BYTES + encoding.getIntLE(0));
    } catch (MalformedFrameException e) {
      assertThat(e.getMessage()).isNotBlank();
    }
    assertThat(encoding.writerIndex()).isEqualTo(length);
  }

  private static @Nullable Frame decodeHex(String hex) {
    return Frames.read(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex)), Frames.MAX_LENGTH);
  }

  private static ByteBuf encodeFrame(Frame frame) {
    ByteBuf encoding = Unpooled.buffer();
    Frames.write(encoding, frame);
    return encoding;
  }
}
