package io.lineal.cluster.wan;

import static io.lineal.cluster.wan.BlockPool.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;

/** A FIFO of bytes in pooled direct blocks. Only the kernel copies them. */
final class StreamBuffer {
  /** The equivalent of a TCP window: about 200 MB/s for one connection at a 75 ms delay. */
  static final int WINDOW_BYTES = 16 << 20;

  private final BlockPool pool;
  private final ArrayDeque<ByteBuffer> blocks = new ArrayDeque<>();
  private int headOffset;
  private int tailOffset = BLOCK_BYTES;

  StreamBuffer(BlockPool pool) {
    this.pool = pool;
  }

  /** Reads at most {@code maxBytes}. Returns the byte count, or -1 at the end of the stream. */
  int readFrom(SocketChannel source, int maxBytes) {
    int totalBytes = 0;
    while (totalBytes < maxBytes && ensureSpace()) {
      int requestedBytes = Math.min(maxBytes - totalBytes, BLOCK_BYTES - tailOffset);
      ByteBuffer tail = blocks.getLast().limit(tailOffset + requestedBytes).position(tailOffset);
      int readBytes = readBlock(source, tail);
      if (readBytes < 0) {
        return totalBytes == 0 ? -1 : totalBytes;
      }
      tailOffset += readBytes;
      totalBytes += readBytes;
      if (readBytes < requestedBytes) {
        break;
      }
    }
    return totalBytes;
  }

  /** Writes at most {@code maxBytes}, which must be buffered, and returns the byte count. */
  int writeTo(SocketChannel target, int maxBytes) throws IOException {
    int totalBytes = 0;
    while (totalBytes < maxBytes) {
      int requestedBytes = Math.min(maxBytes - totalBytes, BLOCK_BYTES - headOffset);
      ByteBuffer head = blocks.getFirst().limit(headOffset + requestedBytes).position(headOffset);
      int writtenBytes = target.write(head);
      headOffset += writtenBytes;
      totalBytes += writtenBytes;
      if (headOffset == BLOCK_BYTES) {
        pool.releaseBlock(blocks.removeFirst());
        headOffset = 0;
      }
      if (writtenBytes < requestedBytes) {
        break;
      }
    }
    return totalBytes;
  }

  void clear() {
    blocks.forEach(pool::releaseBlock);
    blocks.clear();
    headOffset = 0;
    tailOffset = BLOCK_BYTES;
  }

  /** The first block is always granted, so stalled connections cannot stop the others. */
  private boolean ensureSpace() {
    if (tailOffset < BLOCK_BYTES) {
      return true;
    }
    if (blocks.size() == WINDOW_BYTES / BLOCK_BYTES || (pool.isExhausted() && !blocks.isEmpty())) {
      return false;
    }
    blocks.addLast(pool.acquireBlock());
    tailOffset = 0;
    return true;
  }

  /** A reset ends the stream like a close, after the bytes that preceded it. */
  private static int readBlock(SocketChannel source, ByteBuffer block) {
    try {
      return source.read(block);
    } catch (IOException reset) {
      return -1;
    }
  }
}
