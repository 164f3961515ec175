package io.lineal.protocol.wire;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Answers a {@link ScanFrame}.
 *
 * @param restricted true if the connection's identity has excluded fields or keys, which the page
 *     omits
 */
public record ScanPageFrame(long requestId, ScanPage page, boolean restricted) implements Frame {
  /** The request ID, the flag, the count and the longest position. */
  private static final int MAX_OTHER_BYTES = 32 + Limits.MAX_KEY_BYTES;

  public ScanPageFrame(long requestId, ScanPage page) {
    this(requestId, page, false);
  }

  @Override
  public FrameType getType() {
    return FrameType.SCAN_PAGE;
  }

  @Override
  public void writeBody(ByteBuf out) {
    // Growing by doubling would allocate and copy several times.
    out.ensureWritable(
        page.entries().stream().mapToInt(ScanPageFrame::getEntryBytes).sum() + MAX_OTHER_BYTES);
    out.writeLongLE(requestId).writeBoolean(restricted);
    FrameEncoding.writeList(out, page.entries(), ScanPageFrame::writeEntry);
    ScanPosition next = page.next();
    if (next != null) {
      FrameEncoding.writePosition(out, next);
    }
  }

  static ScanPageFrame read(ByteBuf in) {
    long requestId = in.readLongLE();
    boolean restricted = in.readBoolean();
    List<ScanPage.Entry> entries = FrameEncoding.readList(in, ScanPageFrame::readEntry);
    ScanPosition next = in.isReadable() ? FrameEncoding.readPosition(in) : null;
    return new ScanPageFrame(requestId, new ScanPage(entries, next), restricted);
  }

  private static int getEntryBytes(ScanPage.Entry entry) {
    return Short.BYTES + entry.key().getBytes().length + Integer.BYTES + entry.record().length;
  }

  private static void writeEntry(ByteBuf out, ScanPage.Entry entry) {
    FrameEncoding.writeShortBytes(out, entry.key().getBytes());
    FrameEncoding.writeLongBytes(out, entry.record());
  }

  private static ScanPage.Entry readEntry(ByteBuf in) {
    return new ScanPage.Entry(
        Key.wrap(FrameEncoding.readShortBytes(in)), FrameEncoding.readLongBytes(in));
  }
}
