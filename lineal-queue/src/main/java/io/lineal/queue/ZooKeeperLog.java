package io.lineal.queue;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.SerializeUtils;

/**
 * The intact transactions of one ZooKeeper log file, including those behind damaged bytes.
 * ZooKeeper's own reader takes most damage for the end of the file. A record is {@code checksum:8
 * length:4 body 'B'}, and zeros follow the last one.
 *
 * @param hasCorruptTail true if the last record was written whole, and its checksum fails. A torn
 *     record, which was never acknowledged, does not count.
 */
record ZooKeeperLog(List<Request> transactions, boolean hasCorruptTail) {
  private static final int FILE_HEADER_BYTES = 16;
  private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final byte END_OF_RECORD = 'B';
  private static final int SECTOR_BYTES = 512;

  static ZooKeeperLog decode(byte[] contents) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(contents);
    List<Request> transactions = new ArrayList<>();
    int validEnd = FILE_HEADER_BYTES;
    for (int offset = validEnd; offset < contents.length; offset = Math.max(offset + 1, validEnd)) {
      int bodyOffset = offset + RECORD_HEADER_BYTES;
      int length = getBodyLength(buffer, offset);
      if (length > 0 && buffer.getLong(offset) == computeChecksum(contents, bodyOffset, length)) {
        byte[] body = Arrays.copyOfRange(contents, bodyOffset, bodyOffset + length);
        transactions.add(SerializeUtils.deserializeTxn(body).toRequest());
        validEnd = bodyOffset + length + 1;
      }
    }
    int tailLength = getBodyLength(buffer, validEnd);
    return new ZooKeeperLog(
        transactions,
        tailLength > 0
            && !hasZeroedSector(contents, validEnd, validEnd + RECORD_HEADER_BYTES + tailLength));
  }

  /** Returns 0 unless a record that starts at {@code offset} has its terminator. */
  private static int getBodyLength(ByteBuffer buffer, int offset) {
    int maxLength = buffer.limit() - offset - RECORD_HEADER_BYTES - 1;
    int length = maxLength > 0 ? buffer.getInt(offset + Long.BYTES) : 0;
    boolean isTerminated =
        length > 0
            && length <= maxLength
            && buffer.get(offset + RECORD_HEADER_BYTES + length) == END_OF_RECORD;
    return isTerminated ? length : 0;
  }

  /** A power loss can persist the last sector of a record without an earlier one. */
  private static boolean hasZeroedSector(byte[] contents, int startOffset, int endOffset) {
    // The first half of a checksum is always zero.
    int firstOffset = startOffset + Integer.BYTES;
    return IntStream.range(firstOffset / SECTOR_BYTES, endOffset / SECTOR_BYTES)
        .anyMatch(
            sector ->
                IntStream.range(
                        Math.max(firstOffset, sector * SECTOR_BYTES), (sector + 1) * SECTOR_BYTES)
                    .allMatch(offset -> contents[offset] == 0));
  }

  private static long computeChecksum(byte[] bytes, int offset, int length) {
    Adler32 checksum = new Adler32();
    checksum.update(bytes, offset, length);
    return checksum.getValue();
  }

  /** Returns a log file of {@code transactions}, which must not be empty. */
  static ImageFile encode(List<Request> transactions) throws IOException {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeInt(FileTxnLog.TXNLOG_MAGIC);
    output.writeInt(FileTxnLog.VERSION);
    output.writeLong(0);
    for (Request request : transactions) {
      byte[] body =
          Util.marshallTxnEntry(request.getHdr(), request.getTxn(), request.getTxnDigest());
      output.writeLong(computeChecksum(body, 0, body.length));
      output.writeInt(body.length);
      output.write(body);
      output.writeByte(END_OF_RECORD);
    }
    output.write(new byte[RECORD_HEADER_BYTES]);
    return new ImageFile(Util.makeLogName(transactions.getFirst().zxid), output.toByteArray());
  }
}
