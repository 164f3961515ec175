package io.lineal.store.disk;

import static java.util.Objects.requireNonNull;

import io.lineal.store.memory.NativeMemory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Submits and completes the reads of one event loop on that loop, with one system call for each
 * batch. The loop watches {@link #getEventDescriptor}, and calls {@link #handleCompletions}.
 *
 * <p>The kernel refuses a read that would block the loop. That read, like any other that fails, is
 * repeated by a blocking call on another thread, whose result is final.
 */
public final class AioReader implements DiskReader, AutoCloseable {
  /** Two nodes on a disk should stay within its queue, which often has 256 entries. */
  private static final int NODE_READ_LIMIT = 96;

  private static final int MIN_LOOP_READ_LIMIT = 24;
  private static final int MAX_LOOP_READ_LIMIT = 128;

  private static final int MAX_BYTES_IN_FLIGHT = 4 << 20;

  /** Each tag has a buffer for a typical record, which saves that read an allocation. */
  private static final int TAG_BUFFER_BYTES = 2 * StoreFile.BLOCK_BYTES;

  private final int baseReadLimit;
  private final BitSet usedTags = new BitSet(MAX_LOOP_READ_LIMIT);
  private final AioContext context;
  private final long tagBuffers;
  private final Queue<Request> waitingRequests = new ArrayDeque<>();
  private final @Nullable Submission[] submissions;
  private final AioContext.ResultHandler resultHandler = this::handleResult;
  private final Runnable submitTask = this::submitRequests;
  private final BurstDetector burstDetector = new BurstDetector(System.nanoTime());
  private final Executor owner;
  private final DiskReader blockingReader;
  private byte[] resultBytes = new byte[StoreFile.BLOCK_BYTES];
  private long readCount;

  /** The limit on reads in flight, which include those that have ended and are not collected. */
  private int readLimit;

  private int bytesInFlight;
  private boolean submitScheduled;

  private record Request(DirectFile file, long offset, int length, Callback callback) {}

  private record Submission(Request request, AlignedRead read) {}

  /**
   * Creates a reader for the files of a {@link DirectDirectory}.
   *
   * @param owner runs a task after the loop's current input; any thread may call it
   * @param loopCount the number of readers that share the disk in this process
   */
  public AioReader(Executor owner, Executor blockingThreads, int loopCount) throws IOException {
    int tagCount = MAX_LOOP_READ_LIMIT;
    baseReadLimit = Math.clamp(NODE_READ_LIMIT / loopCount, MIN_LOOP_READ_LIMIT, tagCount / 2);
    readLimit = baseReadLimit;
    context = new AioContext(tagCount);
    tagBuffers =
        NativeMemory.allocateAligned(StoreFile.BLOCK_BYTES, (long) tagCount * TAG_BUFFER_BYTES);
    submissions = new Submission[tagCount];
    this.owner = owner;
    this.blockingReader = new ThreadedReader(blockingThreads, owner);
  }

  /** Returns an eventfd that each completion increments. Watch it edge-triggered. */
  public int getEventDescriptor() {
    return context.getEventDescriptor();
  }

  @Override
  public void read(StoreFile file, long offset, int length, Callback callback) {
    readCount++;
    waitingRequests.add(new Request((DirectFile) file, offset, length, callback));
    scheduleSubmit();
  }

  @Override
  public boolean isInBurst() {
    return burstDetector.isInBurst(System.nanoTime(), readCount);
  }

  public void handleCompletions() {
    boolean wasLimited = isLimited();
    collectResults();
    if (wasLimited) {
      submitWaitingRequests(); // The disk then works during the rest of the loop's pass.
    }
  }

  /**
   * Raises the limit if the disk finishes nearly all reads between two collections, because the
   * loop's long passes, not the disk, then limit their rate.
   */
  private void collectResults() {
    boolean wasLimited = isLimited();
    context.collectResults(resultHandler);
    int unfinishedCount = usedTags.cardinality();
    if (wasLimited && unfinishedCount <= baseReadLimit / 4) {
      readLimit = Math.min(readLimit + baseReadLimit / 2, MAX_LOOP_READ_LIMIT);
    } else if (unfinishedCount > baseReadLimit || waitingRequests.isEmpty()) {
      readLimit = Math.max(readLimit - baseReadLimit / 8, baseReadLimit);
    }
  }

  private boolean isLimited() {
    return !waitingRequests.isEmpty() && usedTags.cardinality() >= readLimit;
  }

  /** Blocks until the reads in flight have ended. The owner thread must have stopped. */
  @Override
  public void close() {
    context.close();
    for (Submission submission : submissions) {
      if (submission != null) {
        submission.read().close();
      }
    }
    NativeMemory.free(tagBuffers);
  }

  private boolean canSubmit() {
    return !waitingRequests.isEmpty()
        && usedTags.cardinality() < readLimit
        && bytesInFlight < MAX_BYTES_IN_FLIGHT;
  }

  private void scheduleSubmit() {
    if (!submitScheduled && !waitingRequests.isEmpty()) {
      submitScheduled = true;
      owner.execute(submitTask);
    }
  }

  private void submitRequests() {
    if (isLimited()) {
      collectResults();
    }
    submitScheduled = false;
    submitWaitingRequests();
  }

  private void submitWaitingRequests() {
    while (canSubmit()) {
      Request request = waitingRequests.remove();
      int tag = usedTags.nextClearBit(0);
      long tagBuffer = tagBuffers + (long) tag * TAG_BUFFER_BYTES;
      AlignedRead read =
          request.file().alignRead(request.offset(), request.length(), tagBuffer, TAG_BUFFER_BYTES);
      usedTags.set(tag);
      bytesInFlight += request.length();
      submissions[tag] = new Submission(request, read);
      context.prepareRead(tag, request.file().getDescriptor(), read);
    }
    if (waitingRequests.size() >= baseReadLimit) {
      burstDetector.recordQueueing(System.nanoTime());
    }
    context.submitReads(resultHandler);
  }

  private void handleResult(int tag, long result) {
    Submission submission = requireNonNull(submissions[tag]);
    submissions[tag] = null;
    Request request = submission.request();
    if (resultBytes.length < request.length()) {
      resultBytes = new byte[Math.max(request.length(), 2 * resultBytes.length)];
    }
    int length = submission.read().copyResult(result, resultBytes);
    submission.read().close();
    if (length == request.length()) {
      releaseTag(tag, request);
      request.callback().handleResult(resultBytes, length);
    } else {
      repeatRead(tag, request);
    }
  }

  /**
   * Repeats {@code request} as a blocking read. It keeps its tag until then, so that the limit on
   * reads in flight covers it.
   */
  private void repeatRead(int tag, Request request) {
    blockingReader.read(
        request.file(),
        request.offset(),
        request.length(),
        (bytes, length) -> {
          releaseTag(tag, request);
          request.callback().handleResult(bytes, length);
        });
  }

  private void releaseTag(int tag, Request request) {
    bytesInFlight -= request.length();
    usedTags.clear(tag);
    scheduleSubmit();
  }
}
