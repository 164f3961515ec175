package io.lineal.protocol.wire;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import io.netty.buffer.ByteBuf;

/** Answers a {@link PullFrame}. */
public record ChangePageFrame(long requestId, ChangePage page) implements Frame {
  private static final ChangePage.Kind[] KINDS = ChangePage.Kind.values();

  @Override
  public FrameType getType() {
    return FrameType.CHANGE_PAGE;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(requestId);
    Encoding.writeList(out, page.entries(), ChangePageFrame::writeEntry);
    Encoding.writeShortBytes(out, page.position());
    out.writeBoolean(page.skipped()).writeBoolean(page.current());
    out.writeLongLE(page.timeMillis()).writeLongLE(page.watermarkMillis());
  }

  static ChangePageFrame read(ByteBuf in) {
    return new ChangePageFrame(
        in.readLongLE(),
        new ChangePage(
            Encoding.readList(in, ChangePageFrame::readEntry),
            Encoding.readShortBytes(in),
            in.readBoolean(),
            in.readBoolean(),
            in.readLongLE(),
            in.readLongLE()));
  }

  private static void writeEntry(ByteBuf out, ChangePage.Entry entry) {
    out.writeByte(Encoding.getCode(entry.kind()));
    Encoding.writeShortBytes(out, entry.key().getBytes());
    out.writeLongLE(entry.timeMillis());
    Encoding.writeLongBytes(out, entry.record());
  }

  private static ChangePage.Entry readEntry(ByteBuf in) {
    return new ChangePage.Entry(
        Encoding.readEnum(in, KINDS, "change kind"),
        Key.wrap(Encoding.readShortBytes(in)),
        in.readLongLE(),
        Encoding.readLongBytes(in));
  }
}
