package io.lineal.protocol.wire;

import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Limits;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Reads and writes frames: an i32 length of what follows, a u8 {@link FrameType}, and a body. */
public final class Frames {
  /** The bytes before the body. */
  public static final int HEADER_BYTES = Integer.BYTES + 1;

  /** The limit on the length of a client's frame: the largest record and key, and a header. */
  public static final int MAX_REQUEST_LENGTH = FieldsFormat.MAX_BYTES + Limits.MAX_KEY_BYTES + 128;

  /** The limit on the length of a storage node's frame. */
  public static final int MAX_LENGTH = 17 << 20;

  private static final FrameType[] TYPES = FrameType.values();

  private Frames() {}

  public static void write(ByteBuf out, Frame frame) {
    int start = startFrame(out, frame.getType());
    frame.writeBody(out);
    finishFrame(out, start);
  }

  /** Writes a header, and returns the index with which {@link #finishFrame} sets its length. */
  static int startFrame(ByteBuf out, FrameType type) {
    int start = out.writerIndex();
    writeHeader(out, type, 0);
    return start;
  }

  static void finishFrame(ByteBuf out, int start) {
    out.setIntLE(start, out.writerIndex() - start - Integer.BYTES);
  }

  static void writeHeader(ByteBuf out, FrameType type, int bodyLength) {
    out.writeIntLE(bodyLength + 1).writeByte(FrameEncoding.getCode(type));
  }

  /**
   * Consumes the next frame. Returns null, and consumes nothing, if it is incomplete. The result
   * does not refer to {@code in}.
   *
   * @throws MalformedFrameException if it is malformed or its length exceeds {@code maxLength}
   */
  public static @Nullable Frame read(ByteBuf in, int maxLength) {
    if (in.readableBytes() < Integer.BYTES) {
      return null;
    }
    int start = in.readerIndex();
    int length = in.getIntLE(start);
    if (length < 1 || length > maxLength) {
      throw new MalformedFrameException(
          "frame length is "
              + Integer.toUnsignedString(length)
              + " bytes; expected 1 to "
              + maxLength);
    }
    if (in.readableBytes() - Integer.BYTES < length) {
      return null;
    }
    // Moving the writer index bounds the body without allocating a slice.
    int writerIndex = in.writerIndex();
    int end = start + Integer.BYTES + length;
    in.setIndex(start + Integer.BYTES, end);
    try {
      return readTypeAndBody(in);
    } finally {
      in.setIndex(end, writerIndex);
    }
  }

  private static Frame readTypeAndBody(ByteBuf in) {
    FrameType type = FrameEncoding.readEnum(in, TYPES, "frame type");
    Frame frame;
    try {
      frame = readBody(type, in);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedFrameException(type + " frame is truncated", e);
    } catch (IllegalArgumentException e) {
      throw new MalformedFrameException(type + " frame is invalid: " + e.getMessage(), e);
    }
    if (in.isReadable()) {
      throw new MalformedFrameException(type + " frame has " + in.readableBytes() + " extra bytes");
    }
    return frame;
  }

  private static Frame readBody(FrameType type, ByteBuf in) {
    return switch (type) {
      case HELLO -> HelloFrame.read(in);
      case ERROR -> new ErrorFrame(FrameEncoding.readString(in));
      case WELCOME -> WelcomeFrame.read(in);
      case PING -> new PingFrame(in.readLongLE());
      case PONG -> new PongFrame(in.readLongLE(), in.readLongLE());
      case TOPOLOGY_REQUEST -> new TopologyRequestFrame();
      case TOPOLOGY -> Topology.read(in);
      case READ -> ReadFrame.read(in);
      case MULTI_READ -> MultiReadFrame.read(in);
      case WRITE -> WriteFrame.read(in);
      case REPLY -> ReplyFrame.read(in);
      case SCAN -> ScanFrame.read(in);
      case SCAN_PAGE -> ScanPageFrame.read(in);
      case STATUS_REQUEST -> new StatusRequestFrame(in.readLongLE());
      case STATUS -> new StatusFrame(in.readLongLE(), FrameEncoding.readString(in));
      case PEER -> PeerFrame.read(in);
      case ADMIN -> AdminFrame.read(in);
      case LOAD -> LoadFrame.read(in);
      case PULL -> PullFrame.read(in);
      case CHANGE_PAGE -> ChangePageFrame.read(in);
    };
  }
}
