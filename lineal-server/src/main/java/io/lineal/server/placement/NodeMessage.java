package io.lineal.server.placement;

import io.lineal.config.SitePlacement;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.queue.LogPositions;
import io.lineal.queue.MetadataEncoding;
import io.lineal.queue.QueueNodeList;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A message between storage nodes that concerns no single partition: {@code version:1 type:1 body}.
 */
public sealed interface NodeMessage {
  /** Both format levels send it. Version 4 only adds {@link LogUsages}. */
  int VERSION = 3;

  static int getVersion(FormatLevel level) {
    return level.select(VERSION, 4);
  }

  /**
   * The sender's replicas, sent to every node of its site.
   *
   * @param heardNodes the nodes whose announcements it accepts
   * @param senders also has those whose announcements it drops; see {@link OneWayCuts}
   */
  record Announcement(List<ReplicaState> states, List<Integer> heardNodes, List<Integer> senders)
      implements NodeMessage {}

  /** The partitions that the sender leads, sent to its site's coordinator. */
  record Loads(List<PartitionLoad> loads) implements NodeMessage {}

  /** A site's placement, sent by one of its nodes to other sites. */
  record RemotePlacement(SitePlacement placement, SiteRank rank) implements NodeMessage {}

  /** The site's queue nodes, sent by its coordinator to the site's other nodes. */
  record QueueNodes(QueueNodeList nodes) implements NodeMessage {}

  /** What the sender knows to be committed, sent to every other node of its site. */
  record CommittedPositions(LogPositions positions) implements NodeMessage {}

  /**
   * The logs that the sender leads, sent to its site's other nodes at {@code FormatLevel.CURRENT}.
   */
  record LogUsages(List<LogUsage> usages) implements NodeMessage {}

  /**
   * H7: sent to every other node of the sender's site, but not at the previous format level.
   *
   * @param roundTripNanos the median of the sender's round trips to those nodes
   */
  record DelayReport(
      ServiceDelay delay, long roundTripNanos, double requestsPerSecond, boolean slow)
      implements NodeMessage {}

  /** H7: measures the round trip within a site. It is not sent at the previous format level. */
  record Echo(long sentNanos, boolean isReply) implements NodeMessage {}

  default PeerFrame toFrame() {
    try {
      return new PeerFrame(
          PeerFrame.NODE, MetadataEncoding.encode(VERSION, this, NodeMessage::write));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static NodeMessage decode(byte[] bytes) {
    try {
      return MetadataEncoding.decode(VERSION, bytes, NodeMessage::read);
    } catch (IOException | IllegalArgumentException e) {
      throw new MalformedFrameException("a node message is invalid: " + e);
    }
  }

  private static void write(DataOutput output, NodeMessage message) throws IOException {
    switch (message) {
      case Announcement announcement -> {
        output.writeByte(0);
        MetadataEncoding.writeList(output, announcement.states(), ReplicaState::write);
        MetadataEncoding.writeList(output, announcement.heardNodes(), DataOutput::writeInt);
        MetadataEncoding.writeList(output, announcement.senders(), DataOutput::writeInt);
      }
      case Loads loads -> {
        output.writeByte(1);
        MetadataEncoding.writeList(output, loads.loads(), PartitionLoad::write);
      }
      case RemotePlacement remote -> {
        output.writeByte(2);
        PlacementFormat.SITE.encoder().write(output, remote.placement());
        output.writeUTF(remote.rank().name());
      }
      case QueueNodes queue -> {
        output.writeByte(3);
        queue.nodes().write(output);
      }
      case LogUsages logs -> {
        output.writeByte(5);
        MetadataEncoding.writeList(output, logs.usages(), LogUsage::write);
      }
      case CommittedPositions committed -> {
        output.writeByte(4);
        LogPositions.write(output, committed.positions());
      }
      case DelayReport report -> {
        output.writeByte(6);
        ServiceDelay.write(output, report.delay());
        output.writeLong(report.roundTripNanos());
        output.writeDouble(report.requestsPerSecond());
        output.writeBoolean(report.slow());
      }
      case Echo echo -> {
        output.writeByte(7);
        output.writeLong(echo.sentNanos());
        output.writeBoolean(echo.isReply());
      }
    }
  }

  private static NodeMessage read(DataInput input) throws IOException {
    int type = input.readByte();
    return switch (type) {
      case 0 ->
          new Announcement(
              MetadataEncoding.readList(input, ReplicaState::read),
              MetadataEncoding.readList(input, DataInput::readInt),
              MetadataEncoding.readList(input, DataInput::readInt));
      case 1 -> new Loads(MetadataEncoding.readList(input, PartitionLoad::read));
      case 2 ->
          new RemotePlacement(
              PlacementFormat.SITE.decoder().read(input), SiteRank.valueOf(input.readUTF()));
      case 3 -> new QueueNodes(QueueNodeList.read(input));
      case 4 -> new CommittedPositions(LogPositions.read(input));
      case 5 -> new LogUsages(MetadataEncoding.readList(input, LogUsage::read));
      case 6 ->
          new DelayReport(
              ServiceDelay.read(input), input.readLong(), input.readDouble(), input.readBoolean());
      case 7 -> new Echo(input.readLong(), input.readBoolean());
      default -> throw new IOException("type " + type + " is unknown");
    };
  }
}
