package io.lineal.core.message;

import static io.lineal.core.message.MessageCodec.readBoolean;
import static io.lineal.core.message.MessageCodec.readSized;

import io.lineal.core.format.ByteSink;
import io.lineal.core.message.Message.Forward;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Request;
import io.lineal.protocol.WriteRequest;
import java.nio.ByteBuffer;

/** Encodes a {@link Forward} and its request. */
@SuppressWarnings("EnumOrdinal") // The order of each enum is part of the format.
final class RequestCodec {
  private static final Operation[] OPERATIONS = Operation.values();
  private static final ReadLevel[] READ_LEVELS = ReadLevel.values();

  private RequestCodec() {}

  static void writeForward(ByteSink output, Forward forward) {
    output.putByte(forward.site()).putLong(forward.senderEpoch()).putLong(forward.receiverEpoch());
    output.putLong(forward.routeVersion()).putLong(forward.localVersion());
    output.putBoolean(forward.needsCopy()).putByte(forward.clientSite());
    output.putLong(forward.clientVersion()).putBoolean(forward.redirected());
    writeRequest(output, forward.request());
  }

  static Forward readForward(ByteBuffer input) {
    return new Forward(
        input.get(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        readBoolean(input),
        input.get(),
        input.getLong(),
        readBoolean(input),
        readRequest(input));
  }

  private static void writeRequest(ByteSink output, Request request) {
    output.putBoolean(request instanceof WriteRequest);
    output.putLong(request.requestId()).putSized(request.key().getBytes());
    output.putLong(request.deadlineNanos());
    switch (request) {
      case ReadRequest read -> output.putByte(read.level().ordinal()).putLong(read.minVersion());
      case WriteRequest write -> writeMutation(output, write);
    }
  }

  private static void writeMutation(ByteSink output, WriteRequest write) {
    output
        .putLong(write.writeId())
        .putByte(write.operation().ordinal() | write.getOperationFlags());
    output.putSized(write.fields());
    output.putLong(write.condition()).putByte(write.siteCount()).putByte(write.masterSite());
    if (!write.expiry().isDefault()) {
      output.putLong(write.expiry().encode());
    }
    if (write.hasPredecessor()) {
      output.putLong(write.predecessorId());
    }
    IdempotencyStamp stamp = write.stamp();
    if (stamp != null) {
      output.putLong(stamp.createdMillis()).putLong(stamp.fingerprint()).putByte(stamp.tag());
    }
  }

  private static Request readRequest(ByteBuffer input) {
    boolean isWrite = readBoolean(input);
    long requestId = input.getLong();
    Key key = Key.wrap(readSized(input));
    long deadlineNanos = input.getLong();
    if (!isWrite) {
      return new ReadRequest(
          requestId, key, deadlineNanos, READ_LEVELS[input.get()], input.getLong());
    }
    long writeId = input.getLong();
    int operationCode = Byte.toUnsignedInt(input.get());
    return new WriteRequest(
        requestId,
        key,
        deadlineNanos,
        writeId,
        OPERATIONS[operationCode & ~WriteRequest.OPERATION_FLAGS],
        readSized(input),
        input.getLong(),
        input.get(),
        input.get(),
        (operationCode & ExpiryChange.OPERATION_FLAG) == 0
            ? ExpiryChange.DEFAULT
            : ExpiryChange.decode(input.getLong()),
        (operationCode & WriteRequest.PREDECESSOR_FLAG) == 0
            ? WriteRequest.NO_PREDECESSOR
            : input.getLong(),
        (operationCode & IdempotencyStamp.OPERATION_FLAG) == 0
            ? null
            : new IdempotencyStamp(
                input.getLong(), input.getLong(), Byte.toUnsignedInt(input.get())));
  }
}
