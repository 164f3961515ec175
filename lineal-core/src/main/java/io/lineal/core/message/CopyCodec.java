package io.lineal.core.message;

import static io.lineal.core.message.MessageCodec.readBoolean;
import static io.lineal.core.message.MessageCodec.readSized;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Message.CopyProgress;
import io.lineal.core.message.Message.CopyRequest;
import io.lineal.core.spi.FilePosition;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.ScanPosition;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the parts of the messages that copy and audit records. */
final class CopyCodec {
  private CopyCodec() {}

  static void writeCopyRequest(ByteSink output, CopyRequest request) {
    output.putLong(request.receiverStartId()).putLong(request.pageId());
    request.base().write(output);
    request.target().write(output);
    output.putLong(request.minPosition()).putLong(request.sourceEpoch());
    writeFilePosition(output, request.filePosition());
    writePosition(output, request.from());
    output.putInt(request.endSlot()).putInt(request.pageBytes()).putBoolean(request.skipsSweeps());
  }

  static CopyRequest readCopyRequest(ByteBuffer input) {
    return new CopyRequest(
        input.getLong(),
        input.getLong(),
        SequenceVector.read(input),
        SequenceVector.read(input),
        input.getLong(),
        input.getLong(),
        readFilePosition(input),
        readPosition(input),
        input.getInt(),
        input.getInt(),
        readBoolean(input));
  }

  static void writeCopyProgress(ByteSink output, CopyProgress progress) {
    progress.base().write(output);
    progress.target().write(output);
    output.putInt(progress.remaining().size());
    progress.remaining().forEach(range -> output.putInt(range.firstSlot()).putInt(range.endSlot()));
  }

  static CopyProgress readCopyProgress(ByteBuffer input) {
    return new CopyProgress(
        SequenceVector.read(input),
        SequenceVector.read(input),
        IntStream.range(0, input.getInt())
            .mapToObj(_ -> new SlotRange(input.getInt(), input.getInt()))
            .toList());
  }

  static void writeFilePosition(ByteSink output, FilePosition position) {
    output.putLong(position.address()).putLong(position.endAddress());
  }

  static FilePosition readFilePosition(ByteBuffer input) {
    return new FilePosition(input.getLong(), input.getLong());
  }

  static void writeOptionalPosition(ByteSink output, @Nullable ScanPosition position) {
    output.putBoolean(position != null);
    if (position != null) {
      writePosition(output, position);
    }
  }

  static void writePosition(ByteSink output, ScanPosition position) {
    output.putInt(position.slot()).putSized(position.afterKey());
  }

  static ScanPosition readPosition(ByteBuffer input) {
    return new ScanPosition(input.getInt(), readSized(input));
  }

  static void writeDigest(ByteSink output, Message.DigestReply reply) {
    output.putSized(reply.key().getBytes()).putSized(reply.digest().encode());
  }

  static Message.DigestReply readDigest(ByteBuffer input) {
    return new Message.DigestReply(
        Key.wrap(readSized(input)), RecordDigest.decode(readSized(input)));
  }
}
