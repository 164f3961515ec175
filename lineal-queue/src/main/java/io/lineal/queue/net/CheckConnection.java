package io.lineal.queue.net;

import io.lineal.queue.ledger.LedgerMessageCodec;
import io.lineal.queue.ledger.LedgerSession;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Answers the fence checks of one shard, on a thread that waits for nothing else. A round finds the
 * CPU's caches cold, so its cost follows the amount of code that it runs: one read and one write.
 *
 * <p>A shard on this machine that stays on one CPU is answered on that CPU. The shard waits for the
 * reply anyway, and a context switch costs much less than waking an idle CPU in each direction
 * (journal/fence-check.md).
 */
final class CheckConnection {
  /** Holds a check of all 16,384 possible partitions. */
  static final int MAX_FRAME_BYTES = 144 << 10;

  /** Above a TLS record's plaintext. */
  private static final int READ_BYTES = 17 << 10;

  private static final int READS_PER_SAMPLE = 32;
  private static final int MIN_EQUAL_SAMPLE_COUNT = 4;

  /** Shorter than a shard's, so that a check preempts every thread (journal/cpu-placement.md). */
  private static final Duration TIME_SLICE = Duration.ofNanos(100_000);

  private final BlockingSocket socket;
  private final LedgerSession session;
  private final AtomicBoolean hasInput = new AtomicBoolean(true);
  private final ByteBuf input = Unpooled.directBuffer(2 * READ_BYTES);
  private final ByteBuf output = Unpooled.directBuffer();
  private int readCount;
  private int sampledCpu = BlockingSocket.UNKNOWN_CPU;
  private int equalSampleCount;

  /** {@code partialFrame} has been read from {@code socket} already. */
  CheckConnection(BlockingSocket socket, LedgerSession session, byte[] partialFrame) {
    this.socket = socket;
    this.session = session;
    input.writeBytes(partialFrame);
  }

  /** Returns when the input ends or a disk has been replaced (Q5). */
  void answerChecks() throws IOException {
    ThreadScheduling.setTimeSlice(TIME_SLICE);
    try {
      while (answerNextRead()) {
        if (++readCount % READS_PER_SAMPLE == 0) {
          followSender();
        }
      }
    } finally {
      input.release();
      output.release();
    }
  }

  private boolean answerNextRead() throws IOException {
    input.discardReadBytes().ensureWritable(READ_BYTES);
    ByteBuffer target = input.internalNioBuffer(input.writerIndex(), READ_BYTES);
    if (!socket.readBytes(target)) {
      return false;
    }
    input.writerIndex(input.writerIndex() + READ_BYTES - target.remaining());
    hasInput.setRelease(true);
    output.clear();
    for (ByteBuf frame = MessageDecoder.readFrame(input, MAX_FRAME_BYTES);
        frame != null;
        frame = MessageDecoder.readFrame(input, MAX_FRAME_BYTES)) {
      LedgerMessageCodec.writeFrame(output, session.answerCheck(LedgerMessageCodec.decode(frame)));
    }
    if (!session.isWelcomeCurrent()) {
      return false;
    }
    socket.writeBytes(output.internalNioBuffer(0, output.writerIndex()));
    return true;
  }

  private void followSender() throws IOException {
    int cpu = socket.getSenderCpu();
    if (cpu != sampledCpu) {
      if (equalSampleCount == MIN_EQUAL_SAMPLE_COUNT) {
        ThreadScheduling.setCpus(
            ThreadScheduling.CURRENT_THREAD, ThreadScheduling.getProcessCpus());
      }
      sampledCpu = cpu;
      equalSampleCount = 1;
    } else if (equalSampleCount < MIN_EQUAL_SAMPLE_COUNT
        && ++equalSampleCount == MIN_EQUAL_SAMPLE_COUNT
        && ThreadScheduling.getProcessCpus().contains(cpu)) {
      ThreadScheduling.setCpus(ThreadScheduling.CURRENT_THREAD, List.of(cpu));
    }
  }

  /** Returns true if there has been no input since the last call. For any thread. */
  boolean pollSilence() {
    return !hasInput.getAndSet(false);
  }

  /** Makes {@link #answerChecks} end. For any thread. */
  void shutDown() throws IOException {
    socket.shutDown();
  }
}
