package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/** One message of the native protocol. */
public sealed interface Frame
    permits HelloFrame,
        WelcomeFrame,
        PingFrame,
        PongFrame,
        TopologyRequestFrame,
        Topology,
        ReadFrame,
        MultiReadFrame,
        WriteFrame,
        ReplyFrame,
        ScanFrame,
        ScanPageFrame,
        StatusRequestFrame,
        StatusFrame,
        PeerFrame,
        AdminFrame,
        PullFrame,
        ChangePageFrame,
        LoadFrame,
        ErrorFrame {
  FrameType getType();

  /** Appends the bytes that follow the frame's length and type. */
  void writeBody(ByteBuf out);
}
