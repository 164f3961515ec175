package io.lineal.store.disk;

import static io.lineal.store.memory.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.lineal.store.disk.Libc.Call;
import io.lineal.store.memory.NativeMemory;
import java.io.IOException;

/** A Linux AIO context for reads. The layouts are those of {@code linux/aio_abi.h}. */
final class AioContext implements AutoCloseable {
  private static final int IOCB_BYTES = 64;
  private static final int IOCB_RW_FLAGS = 12;
  private static final int IOCB_OPCODE = 16;
  private static final int IOCB_DESCRIPTOR = 20;
  private static final int IOCB_BUFFER = 24;
  private static final int IOCB_LENGTH = 32;
  private static final int IOCB_OFFSET = 40;
  private static final int IOCB_RESERVED = 48;
  private static final int IOCB_FLAGS = 56;
  private static final int IOCB_EVENT_DESCRIPTOR = 60;
  private static final int EVENT_BYTES = 32;
  private static final int EVENT_RESULT = 16;
  private static final int IOCB_CMD_PREAD = 0;
  private static final int IOCB_FLAG_RESFD = 1;
  private static final int RWF_NOWAIT = 8;
  private static final int EFD_CLOEXEC_NONBLOCK = 0x80800;

  private final int capacity;
  private final long iocbs;
  private final long iocbPointers;
  private final long events;
  private final long zeroTimeout;
  private final long context;
  private final int eventDescriptor;
  private int preparedCount;

  /** Receives the number of bytes that a read got, or its negated error number. */
  @FunctionalInterface
  interface ResultHandler {
    void handleResult(int tag, long result);
  }

  AioContext(int capacity) throws IOException {
    this.capacity = capacity;
    iocbs = NativeMemory.allocateAligned(IOCB_BYTES, 2L * (capacity + 1) * IOCB_BYTES);
    events = iocbs + (long) capacity * IOCB_BYTES;
    iocbPointers = events + (long) capacity * EVENT_BYTES;
    zeroTimeout = iocbPointers + (long) capacity * Long.BYTES;
    ALL.asSlice(zeroTimeout, 2 * Long.BYTES).fill((byte) 0);
    for (long index = 0; index < capacity; index++) {
      ALL.set(JAVA_LONG, iocbPointers + index * Long.BYTES, iocbs + index * IOCB_BYTES);
    }
    ALL.set(JAVA_LONG, events, 0);
    Libc.checkResult(
        Libc.invoke(Call.IO_SETUP, capacity, events, 0, 0),
        "create",
        "a context for asynchronous reads (is fs.aio-max-nr reached?)");
    context = ALL.get(JAVA_LONG, events);
    long descriptor = Libc.invoke(Call.EVENTFD, 0, EFD_CLOEXEC_NONBLOCK, 0, 0);
    eventDescriptor = (int) Libc.checkResult(descriptor, "create", "an event descriptor");
  }

  int getEventDescriptor() {
    return eventDescriptor;
  }

  /** Adds a read to the next submission. It fails, instead of blocking, on a lock or full queue. */
  void prepareRead(int tag, int descriptor, AlignedRead read) {
    long iocb = iocbs + (long) preparedCount++ * IOCB_BYTES;
    ALL.set(JAVA_LONG, iocb, tag);
    ALL.set(JAVA_INT, iocb + IOCB_RW_FLAGS, RWF_NOWAIT);
    ALL.set(JAVA_INT, iocb + IOCB_OPCODE, IOCB_CMD_PREAD);
    ALL.set(JAVA_INT, iocb + IOCB_DESCRIPTOR, descriptor);
    ALL.set(JAVA_LONG, iocb + IOCB_BUFFER, read.address());
    ALL.set(JAVA_LONG, iocb + IOCB_LENGTH, read.length());
    ALL.set(JAVA_LONG, iocb + IOCB_OFFSET, read.fileOffset());
    ALL.set(JAVA_LONG, iocb + IOCB_RESERVED, 0);
    ALL.set(JAVA_INT, iocb + IOCB_FLAGS, IOCB_FLAG_RESFD);
    ALL.set(JAVA_INT, iocb + IOCB_EVENT_DESCRIPTOR, eventDescriptor);
  }

  /** Submits the prepared reads, and passes those that the kernel refuses to {@code onRefusal}. */
  void submitReads(ResultHandler onRefusal) {
    for (long index = 0; index < preparedCount; ) {
      long pointers = iocbPointers + index * Long.BYTES;
      long result = Libc.invoke(Call.IO_SUBMIT, context, preparedCount - index, pointers, 0);
      if (result <= 0) {
        onRefusal.handleResult((int) ALL.get(JAVA_LONG, iocbs + index * IOCB_BYTES), result);
      }
      index += Math.max(result, 1);
    }
    preparedCount = 0;
  }

  /** Passes every completed read to {@code handler}, without waiting. */
  void collectResults(ResultHandler handler) {
    long count = Libc.invoke(Call.IO_GETEVENTS, context, 0, capacity, events, zeroTimeout);
    for (long index = 0; index < count; index++) {
      long event = events + index * EVENT_BYTES;
      handler.handleResult(
          (int) ALL.get(JAVA_LONG, event), ALL.get(JAVA_LONG, event + EVENT_RESULT));
    }
  }

  /** Blocks until the reads in flight have ended. */
  @Override
  public void close() {
    Libc.invoke(Call.IO_DESTROY, context, 0, 0, 0);
    Libc.invoke(Call.CLOSE, eventDescriptor, 0, 0, 0);
    NativeMemory.free(iocbs);
  }
}
