package io.lineal.protocol.wire;

import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** Answers a {@link ScanFrame}. */
public record ScanPageFrame(long requestId, ScanPage page) implements Frame {
  @Override
  public FrameType getType() {
    return FrameType.SCAN_PAGE;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(requestId);
    Encoding.writeList(out, page.entries(), ScanPageFrame::writeEntry);
    ScanPosition next = page.next();
    if (next != null) {
      Encoding.writePosition(out, next);
    }
  }

  static ScanPageFrame read(ByteBuf in) {
    long requestId = in.readLongLE();
    List<ScanPage.Entry> entries = Encoding.readList(in, ScanPageFrame::readEntry);
    ScanPosition next = in.isReadable() ? Encoding.readPosition(in) : null;
    return new ScanPageFrame(requestId, new ScanPage(entries, next));
  }

  private static void writeEntry(ByteBuf out, ScanPage.Entry entry) {
    Encoding.writeShortBytes(out, entry.key().getBytes());
    Encoding.writeLongBytes(out, entry.record());
  }

  private static ScanPage.Entry readEntry(ByteBuf in) {
    return new ScanPage.Entry(Key.wrap(Encoding.readShortBytes(in)), Encoding.readLongBytes(in));
  }
}
