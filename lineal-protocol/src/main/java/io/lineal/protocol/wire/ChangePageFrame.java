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
    FrameEncoding.writeList(out, page.entries(), ChangePageFrame::writeEntry);
    FrameEncoding.writeShortBytes(out, page.position());
    out.writeBoolean(page.skipped()).writeBoolean(page.current());
    out.writeLongLE(page.timeMillis()).writeLongLE(page.watermarkMillis());
  }

  static ChangePageFrame read(ByteBuf in) {
    return new ChangePageFrame(
        in.readLongLE(),
        new ChangePage(
            FrameEncoding.readList(in, ChangePageFrame::readEntry),
            FrameEncoding.readShortBytes(in),
            in.readBoolean(),
            in.readBoolean(),
            in.readLongLE(),
            in.readLongLE()));
  }

  private static void writeEntry(ByteBuf out, ChangePage.Entry entry) {
    out.writeByte(FrameEncoding.getCode(entry.kind()));
    FrameEncoding.writeShortBytes(out, entry.key().getBytes());
    out.writeLongLE(entry.timeMillis());
    FrameEncoding.writeLongBytes(out, entry.record());
  }

  private static ChangePage.Entry readEntry(ByteBuf in) {
    return new ChangePage.Entry(
        FrameEncoding.readEnum(in, KINDS, "change kind"),
        Key.wrap(FrameEncoding.readShortBytes(in)),
        in.readLongLE(),
        FrameEncoding.readLongBytes(in));
  }
}
