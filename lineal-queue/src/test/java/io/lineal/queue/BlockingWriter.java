package io.lineal.queue;

import io.lineal.core.spi.PartitionLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drives a {@link PartitionLog.Writer} from a test, one step at a time. */
public final class BlockingWriter implements PartitionLog.Listener {
  private final LogDriver driver;
  private final PartitionLog.Writer writer;
  private long appendedPosition;
  private long committedPosition;
  private @Nullable Exception failure;

  private BlockingWriter(LogDriver driver, PartitionLog.Writer writer) {
    this.driver = driver;
    this.writer = writer;
    appendedPosition = writer.getRecoveredPosition();
    committedPosition = appendedPosition;
  }

  /** Opens {@code log}, or throws a {@link CompletionException} with the cause of its failure. */
  public static BlockingWriter open(LogDriver driver, PartitionLog log, long firstNeededPosition) {
    CompletableFuture<PartitionLog.Writer> opened = new CompletableFuture<>();
    log.open(firstNeededPosition, opened::complete, opened::completeExceptionally);
    driver.runUntil(opened::isDone);
    BlockingWriter result = new BlockingWriter(driver, opened.join());
    result.writer.setListener(result);
    return result;
  }

  public PartitionLog.Writer getWriter() {
    return writer;
  }

  public long getAppendedPosition() {
    return appendedPosition;
  }

  public long getCommittedPosition() {
    return committedPosition;
  }

  public @Nullable Exception getFailure() {
    return failure;
  }

  @Override
  public void onCommitted(long position) {
    if (failure != null || position <= committedPosition || position > appendedPosition) {
      throw new AssertionError("unexpected commit of position " + position);
    }
    committedPosition = position;
  }

  @Override
  public void onFailed(Exception cause) {
    if (failure != null) {
      throw new AssertionError("the writer failed twice", cause);
    }
    failure = cause;
  }

  /** Appends once fewer than {@code window} entries are uncommitted, and does not wait after. */
  public void send(byte[] entry, int window) {
    driver.runUntil(() -> failure != null || appendedPosition - committedPosition < window);
    if (failure == null) {
      appendedPosition++;
      writer.append(entry);
    }
  }

  /** Returns true once everything sent is committed, or false once the writer has failed. */
  public boolean awaitOutcome() {
    driver.runUntil(() -> failure != null || committedPosition == appendedPosition);
    return failure == null;
  }

  /** Commits each of {@code texts} as an entry. */
  public void commit(String... texts) {
    for (String text : texts) {
      commit(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  public void commit(byte[] entry) {
    send(entry, 1);
    if (!awaitOutcome()) {
      throw new AssertionError("the append failed", failure);
    }
  }

  public List<byte[]> read(long fromPosition, long toPosition, int maxBytes) {
    CompletableFuture<List<byte[]>> entries = new CompletableFuture<>();
    writer.read(
        fromPosition, toPosition, maxBytes, entries::complete, entries::completeExceptionally);
    driver.runUntil(entries::isDone);
    return entries.join();
  }

  /** Visits every committed entry that is not trimmed. */
  public void forEachEntry(Consumer<byte[]> visitor) {
    for (long position = writer.getFirstPosition(); position <= committedPosition; ) {
      List<byte[]> entries = read(position, committedPosition, 4 << 20);
      entries.forEach(visitor);
      position += entries.size();
    }
  }

  public List<String> readTexts() {
    List<String> texts = new ArrayList<>();
    forEachEntry(entry -> texts.add(new String(entry, StandardCharsets.UTF_8)));
    return texts;
  }
}
