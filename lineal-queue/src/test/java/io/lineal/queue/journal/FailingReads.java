package io.lineal.queue.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens segments through channels that fail each read of one block, until its file is deleted. */
final class FailingReads implements JournalSegment.ReadChannelOpener {
  private volatile @Nullable Path failingPath;
  private volatile long failingOffset;
  private volatile Runnable onClose = () -> {};

  void failBlock(Path path, int blockIndex) {
    failingOffset = (long) blockIndex * SegmentFormat.BLOCK_BYTES;
    failingPath = path;
  }

  void clearFailure() {
    failingPath = null;
  }

  /** {@code listener} runs in each close of a channel, which precedes the deletion of its file. */
  void setCloseListener(Runnable listener) {
    onClose = listener;
  }

  @Override
  public FileChannel openChannel(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path);
    // A new file at the path of a deleted one has other sectors.
    if (path.equals(failingPath) && isSpare(channel)) {
      clearFailure();
    }
    return new ReadChannel(path, channel);
  }

  private static boolean isSpare(FileChannel channel) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(SegmentFormat.BLOCK_BYTES);
    channel.read(block, 0);
    return SegmentFormat.Header.SPARE.equals(SegmentFormat.decodeHeader(block.flip()));
  }

  private final class ReadChannel extends FileChannel {
    private final Path path;
    private final FileChannel channel;

    ReadChannel(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
      if (path.equals(failingPath)
          && position < failingOffset + SegmentFormat.BLOCK_BYTES
          && position + target.remaining() > failingOffset) {
        throw new IOException("Input/output error");
      }
      return channel.read(target, position);
    }

    @Override
    public int read(ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer source) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer source, long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long position() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void force(boolean metadata) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long position, long size, boolean shared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long position, long size, boolean shared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    protected void implCloseChannel() throws IOException {
      channel.close();
      onClose.run();
    }
  }
}
