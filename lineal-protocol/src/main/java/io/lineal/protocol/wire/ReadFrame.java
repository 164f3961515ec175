package io.lineal.protocol.wire;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read, which a {@link ReplyFrame} answers.
 *
 * @param fieldNames the fields to return, in any order, or null for all fields
 */
public record ReadFrame(ReadRequest request, @Nullable List<byte[]> fieldNames, Mode mode)
    implements Frame {
  /** How the server selects the level. */
  public enum Mode {
    /** The request's level, or the required one if that is higher. */
    NAMED,
    /** The default level of the identity or the cluster. The request's level is ignored. */
    DEFAULT,
    /** The request's level, which is never raised, because the caller inspects one replica. */
    REPLICA
  }

  /** The mode is above the level in one byte, so that {@code NAMED} is encoded as in version 2. */
  static final int MODE_SHIFT = 4;

  private static final ReadLevel[] LEVELS = ReadLevel.values();
  private static final Mode[] MODES = Mode.values();

  public ReadFrame(ReadRequest request, @Nullable List<byte[]> fieldNames) {
    this(request, fieldNames, Mode.NAMED);
  }

  @Override
  public FrameType getType() {
    return FrameType.READ;
  }

  @Override
  public void writeBody(ByteBuf out) {
    writeTarget(out.writeLongLE(request.requestId()).writeLongLE(request.deadlineNanos()));
    writeFieldNames(out);
  }

  /** Appends a whole frame without creating one. */
  public static void write(
      ByteBuf out,
      long requestId,
      long deadlineNanos,
      long minVersion,
      Mode mode,
      ReadLevel level,
      Key key,
      @Nullable List<byte[]> fieldNames) {
    int start = Frames.startFrame(out, FrameType.READ);
    writeTarget(
        out.writeLongLE(requestId).writeLongLE(deadlineNanos), minVersion, mode, level, key);
    writeFieldNames(out, fieldNames);
    Frames.finishFrame(out, start);
  }

  static ReadFrame read(ByteBuf in) {
    ReadFrame read = readTarget(in, in.readLongLE(), in.readLongLE());
    List<byte[]> fieldNames = readFieldNames(in);
    return fieldNames == null ? read : read.withFieldNames(fieldNames);
  }

  ReadFrame withFieldNames(List<byte[]> names) {
    return new ReadFrame(request, names, mode);
  }

  /** Writes the minimum version, the mode, the level and the key. */
  void writeTarget(ByteBuf out) {
    writeTarget(out, request.minVersion(), mode, request.level(), request.key());
  }

  private static void writeTarget(
      ByteBuf out, long minVersion, Mode mode, ReadLevel level, Key key) {
    out.writeLongLE(minVersion)
        .writeByte(FrameEncoding.getCode(mode) << MODE_SHIFT | FrameEncoding.getCode(level));
    FrameEncoding.writeShortBytes(out, key.getBytes());
  }

  /** Reads the result of {@link #writeTarget}, as a read of all fields. */
  static ReadFrame readTarget(ByteBuf in, long requestId, long deadlineNanos) {
    long minVersion = in.readLongLE();
    int codes = in.readUnsignedByte();
    ReadLevel level =
        FrameEncoding.decodeEnum(codes & ((1 << MODE_SHIFT) - 1), LEVELS, "read level");
    Key key = Key.wrap(FrameEncoding.readShortBytes(in));
    return new ReadFrame(
        new ReadRequest(requestId, key, deadlineNanos, level, minVersion),
        null,
        FrameEncoding.decodeEnum(codes >> MODE_SHIFT, MODES, "read mode"));
  }

  void writeFieldNames(ByteBuf out) {
    writeFieldNames(out, fieldNames);
  }

  private static void writeFieldNames(ByteBuf out, @Nullable List<byte[]> fieldNames) {
    if (fieldNames != null) {
      FrameEncoding.writeList(out, fieldNames, FrameEncoding::writeShortBytes);
    }
  }

  static @Nullable List<byte[]> readFieldNames(ByteBuf in) {
    return in.isReadable()
        ? FrameEncoding.readList(in, Limits.MAX_FIELD_COUNT, FrameEncoding::readShortBytes)
        : null;
  }
}
