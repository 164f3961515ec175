package io.lineal.queue.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.core.spi.QueueSpace;
import io.lineal.protocol.FormatLevel;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.FenceVerdict;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.queue.ledger.LedgerMessage.Add;
import io.lineal.queue.ledger.LedgerMessage.AddResult;
import io.lineal.queue.ledger.LedgerMessage.AddStatus;
import io.lineal.queue.ledger.LedgerMessage.CheckFences;
import io.lineal.queue.ledger.LedgerMessage.Entries;
import io.lineal.queue.ledger.LedgerMessage.Failure;
import io.lineal.queue.ledger.LedgerMessage.Fence;
import io.lineal.queue.ledger.LedgerMessage.FenceVerdicts;
import io.lineal.queue.ledger.LedgerMessage.Fenced;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Ping;
import io.lineal.queue.ledger.LedgerMessage.Read;
import io.lineal.queue.ledger.LedgerMessage.SpaceReport;
import io.lineal.queue.ledger.LedgerMessage.Tail;
import io.lineal.queue.ledger.LedgerMessage.TailRequest;
import io.lineal.queue.ledger.LedgerMessage.Welcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A frame is {@code length:4 type:1 fields}, big-endian. Only a hello carries the version. */
public final class LedgerMessageCodec {
  /** Both format levels send it. Version 3 only adds the messages of the fence check. */
  private static final int HELLO_VERSION = 2;

  /** The largest reply to a read: just under the read's limit, and then the largest entry. */
  public static final int MAX_FRAME_BYTES =
      LedgerSession.MAX_READ_BYTES + LedgerStore.MAX_PAYLOAD_BYTES + (64 << 10);

  private static final int SMALL_FRAME_BYTES = 64;
  private static final byte HELLO = 1;
  private static final byte PING = 2;
  private static final byte ADD = 3;
  private static final byte FENCE = 4;
  private static final byte READ = 5;
  private static final byte ADD_RESULT = 6;
  private static final byte FENCED = 7;
  private static final byte ENTRIES = 8;
  private static final byte FAILURE = 9;
  private static final byte TAIL_REQUEST = 10;
  private static final byte TAIL = 11;
  private static final byte WELCOME = 12;
  private static final byte SPACE_REPORT = 13;
  private static final byte CHECK_FENCES = 14;
  private static final byte FENCE_VERDICTS = 15;
  private static final List<FenceVerdict> VERDICTS = List.of(FenceVerdict.values());

  private LedgerMessageCodec() {}

  public static int getVersion(FormatLevel level) {
    return level.select(HELLO_VERSION, 3);
  }

  /** Returns a frame, with its length. */
  public static ByteBuf encode(LedgerMessage message, ByteBufAllocator allocator) {
    return writeFrame(allocator.ioBuffer(estimateFrameBytes(message)), message);
  }

  /** Like {@link #encode}, at the end of {@code out}, which it returns. */
  public static ByteBuf writeFrame(ByteBuf out, LedgerMessage message) {
    int startIndex = out.writerIndex();
    writeMessage(out.writeInt(0), message);
    return out.setInt(startIndex, out.writerIndex() - startIndex - Integer.BYTES);
  }

  /** Returns about the size of the frame of {@code message}. */
  public static int estimateFrameBytes(LedgerMessage message) {
    return SMALL_FRAME_BYTES + getEntryBytes(message);
  }

  private static int getEntryBytes(LedgerMessage message) {
    return switch (message) {
      case Add add -> add.entry().getSizeBytes();
      case Entries reply ->
          reply.entries().stream().mapToInt(entry -> Integer.BYTES + entry.getSizeBytes()).sum();
      default -> 0;
    };
  }

  private static void writeMessage(ByteBuf out, LedgerMessage message) {
    switch (message) {
      case Hello hello -> writeHello(out.writeByte(HELLO), hello);
      case Welcome welcome -> {
        writeHello(out.writeByte(WELCOME), welcome.identity());
        out.writeInt(welcome.diskIds().size());
        welcome
            .diskIds()
            .forEach(
                (nodeId, diskId) -> {
                  writeText(out, nodeId);
                  out.writeLong(diskId);
                });
      }
      case Ping _ -> out.writeByte(PING);
      case SpaceReport report ->
          writeText(
              out.writeByte(SPACE_REPORT).writeLong(report.capacityBytes()), report.space().name());
      case Add add -> {
        out.writeByte(ADD).writeLong(add.operationId());
        writeEntry(out, add.entry());
        out.writeBoolean(add.isRecovery());
      }
      case Fence fence ->
          out.writeByte(FENCE).writeLong(fence.operationId()).writeLong(fence.ledgerId());
      case Read read -> {
        out.writeByte(READ).writeLong(read.operationId());
        out.writeLong(read.first().ledgerId()).writeLong(read.first().entryId());
        out.writeInt(read.maxCount()).writeInt(read.maxBytes()).writeBoolean(read.isRecovery());
      }
      case AddResult result -> {
        out.writeByte(ADD_RESULT).writeLong(result.operationId()).writeLong(result.entryId());
        out.writeByte(getCode(result.status()));
      }
      case Fenced reply ->
          out.writeByte(FENCED).writeLong(reply.operationId()).writeLong(reply.committedEntryId());
      case Entries reply -> {
        out.writeByte(ENTRIES).writeLong(reply.operationId()).writeLong(reply.firstEntryId());
        out.writeInt(reply.entries().size());
        reply.entries().forEach(entry -> writeEntry(out, entry));
      }
      case TailRequest request ->
          out.writeByte(TAIL_REQUEST)
              .writeLong(request.operationId())
              .writeInt(request.partition());
      case Tail tail -> {
        out.writeByte(TAIL).writeLong(tail.operationId());
        out.writeLong(tail.lastEntry().ledgerId()).writeLong(tail.lastEntry().entryId());
      }
      case CheckFences request -> {
        out.writeByte(CHECK_FENCES).writeLong(request.round());
        writeLedgerIds(out, request.ledgerIds());
      }
      case FenceVerdicts reply -> {
        out.writeByte(FENCE_VERDICTS).writeLong(reply.operationId());
        writeLedgerIds(out, reply.ledgerIds());
        for (FenceVerdict verdict : reply.verdicts()) {
          out.writeByte(VERDICTS.indexOf(verdict));
        }
      }
      case Failure failure -> {
        out.writeByte(FAILURE).writeLong(failure.operationId()).writeLong(failure.entryId());
        writeText(out, failure.cause());
      }
    }
  }

  /** Decodes a frame without its length. The result does not refer to {@code frame}. */
  public static LedgerMessage decode(ByteBuf frame) throws IOException {
    try {
      LedgerMessage message = readMessage(frame);
      if (frame.isReadable()) {
        throw new IOException("a frame has " + frame.readableBytes() + " bytes after its fields");
      }
      return message;
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException("a frame ends inside a field", e);
    }
  }

  private static LedgerMessage readMessage(ByteBuf in) throws IOException {
    byte type = in.readByte();
    return switch (type) {
      case HELLO -> readHello(in);
      case WELCOME -> new Welcome(readHello(in), readDiskIds(in));
      case PING -> new Ping();
      case SPACE_REPORT -> {
        long capacityBytes = in.readLong();
        yield new SpaceReport(QueueSpace.valueOf(readText(in)), capacityBytes);
      }
      case ADD -> new Add(in.readLong(), readEntry(in), in.readBoolean());
      case FENCE -> new Fence(in.readLong(), in.readLong());
      case READ ->
          new Read(
              in.readLong(),
              new EntryAddress(in.readLong(), in.readLong()),
              in.readInt(),
              in.readInt(),
              in.readBoolean());
      case ADD_RESULT -> new AddResult(in.readLong(), in.readLong(), getStatus(in.readByte()));
      case FENCED -> new Fenced(in.readLong(), in.readLong());
      case ENTRIES -> new Entries(in.readLong(), in.readLong(), readEntries(in));
      case FAILURE -> new Failure(in.readLong(), in.readLong(), readText(in));
      case TAIL_REQUEST -> new TailRequest(in.readLong(), in.readInt());
      case TAIL -> new Tail(in.readLong(), new EntryAddress(in.readLong(), in.readLong()));
      case CHECK_FENCES -> new CheckFences(in.readLong(), readLedgerIds(in));
      case FENCE_VERDICTS -> readVerdicts(in);
      default -> throw new IOException("a frame has the unknown type " + type);
    };
  }

  private static void writeHello(ByteBuf out, Hello hello) {
    out.writeByte(HELLO_VERSION);
    writeText(out, hello.clusterName());
    writeText(out, hello.siteName());
    out.writeLong(hello.queueId().getMostSignificantBits());
    out.writeLong(hello.queueId().getLeastSignificantBits());
    writeText(out, hello.nodeId());
  }

  private static Map<String, Long> readDiskIds(ByteBuf in) throws IOException {
    Map<String, Long> diskIds = new HashMap<>();
    for (int remainingCount = in.readInt(); remainingCount > 0; remainingCount--) {
      diskIds.put(readText(in), in.readLong());
    }
    return diskIds;
  }

  private static void writeLedgerIds(ByteBuf out, long[] ledgerIds) {
    out.writeInt(ledgerIds.length);
    for (long ledgerId : ledgerIds) {
      out.writeLong(ledgerId);
    }
  }

  private static long[] readLedgerIds(ByteBuf in) throws IOException {
    int count = in.readInt();
    if (count < 0 || count > in.readableBytes() / Long.BYTES) {
      throw new IOException("a frame is too short for its " + count + " ledger IDs");
    }
    long[] ledgerIds = new long[count];
    for (int index = 0; index < count; index++) {
      ledgerIds[index] = in.readLong();
    }
    return ledgerIds;
  }

  private static FenceVerdicts readVerdicts(ByteBuf in) throws IOException {
    long round = in.readLong();
    long[] ledgerIds = readLedgerIds(in);
    FenceVerdict[] verdicts = new FenceVerdict[ledgerIds.length];
    for (int index = 0; index < verdicts.length; index++) {
      verdicts[index] = VERDICTS.get(in.readByte());
    }
    return new FenceVerdicts(round, ledgerIds, verdicts);
  }

  private static Hello readHello(ByteBuf in) throws IOException {
    byte version = in.readByte();
    if (version != HELLO_VERSION) {
      throw new IOException(
          "protocol version " + version + " is not the supported " + HELLO_VERSION);
    }
    return new Hello(
        readText(in), readText(in), new UUID(in.readLong(), in.readLong()), readText(in));
  }

  private static int getCode(AddStatus status) {
    return switch (status) {
      case DURABLE -> 0;
      case FENCED -> 1;
      case FAILED -> 2;
    };
  }

  private static AddStatus getStatus(byte code) throws IOException {
    return switch (code) {
      case 0 -> AddStatus.DURABLE;
      case 1 -> AddStatus.FENCED;
      case 2 -> AddStatus.FAILED;
      default -> throw new IOException("an add result has the unknown status " + code);
    };
  }

  private static List<StoredEntry> readEntries(ByteBuf in) throws IOException {
    List<StoredEntry> entries = new ArrayList<>();
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      entries.add(readEntry(in));
    }
    return entries;
  }

  private static void writeEntry(ByteBuf out, StoredEntry entry) {
    out.writeInt(entry.getSizeBytes()).writeBytes(entry.getBytes());
  }

  private static StoredEntry readEntry(ByteBuf in) throws IOException {
    return StoredEntry.parse(ByteBuffer.wrap(readBytes(in)));
  }

  private static void writeText(ByteBuf out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private static String readText(ByteBuf in) {
    return new String(readBytes(in), UTF_8);
  }

  /** The slice checks the length before any memory is allocated for it. */
  private static byte[] readBytes(ByteBuf in) {
    return ByteBufUtil.getBytes(in.readSlice(in.readInt()));
  }
}
