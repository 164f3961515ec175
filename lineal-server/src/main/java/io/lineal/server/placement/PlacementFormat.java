package io.lineal.server.placement;

import io.lineal.config.Assignment;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.queue.MetadataEncoding;
import io.lineal.queue.SharedValue;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The stored form of a {@link Placement}, and the form in which a site sends its own part. */
public final class PlacementFormat {
  public static final int VERSION = 4;

  private static final int VERSION_WITHOUT_SITE_NAMES = 2;
  private static final int VERSION_WITHOUT_OWNERS = 3;

  static final SharedValue.Format<SitePlacement> SITE =
      new SharedValue.Format<>(VERSION, PlacementFormat::writeSite, PlacementFormat::readSite);

  private PlacementFormat() {}

  /** {@code config} names the sites of a placement that was stored without their names. */
  static SharedValue.Format<Placement> createClusterFormat(ClusterConfig config) {
    return new SharedValue.Format<>(
        VERSION,
        (output, placement) -> {
          output.writeLong(placement.clusterId());
          MetadataEncoding.writeList(output, placement.siteNames(), DataOutput::writeUTF);
          MetadataEncoding.writeList(output, placement.listSites(), PlacementFormat::writeSite);
        },
        input ->
            new Placement(
                input.readLong(),
                MetadataEncoding.readList(input, DataInput::readUTF),
                MetadataEncoding.readList(input, PlacementFormat::readSite)),
        Map.of(
            VERSION_WITHOUT_OWNERS,
            input ->
                new Placement(
                    MetadataEncoding.readList(input, DataInput::readUTF),
                    MetadataEncoding.readList(input, PlacementFormat::readSiteWithoutQueueId)),
            VERSION_WITHOUT_SITE_NAMES,
            input -> {
              List<SitePlacement> sites =
                  MetadataEncoding.readList(input, PlacementFormat::readSiteWithoutQueueId);
              return new Placement(
                  sites.stream().map(site -> config.getSite(site.site()).name()).toList(), sites);
            }));
  }

  private static void writeSite(DataOutput output, SitePlacement site) throws IOException {
    output.writeByte(site.site());
    output.writeLong(site.version());
    MetadataEncoding.writeList(output, site.nodes(), PlacementFormat::writeNode);
    MetadataEncoding.writeList(output, site.drainingNodes(), DataOutput::writeInt);
    MetadataEncoding.writeList(output, site.partitions(), PlacementFormat::writeAssignment);
    output.writeBoolean(site.stable());
    output.writeLong(site.queueId());
  }

  private static SitePlacement readSite(DataInput input) throws IOException {
    return readSiteWithoutQueueId(input).withQueueId(input.readLong());
  }

  private static SitePlacement readSiteWithoutQueueId(DataInput input) throws IOException {
    int site = input.readUnsignedByte();
    return new SitePlacement(
        site,
        /* queueId= */ 0,
        input.readLong(),
        MetadataEncoding.readList(input, in -> readNode(in, site)),
        Set.copyOf(MetadataEncoding.readList(input, DataInput::readInt)),
        MetadataEncoding.readList(input, PlacementFormat::readAssignment),
        input.readBoolean());
  }

  private static void writeNode(DataOutput output, StorageNodeConfig node) throws IOException {
    output.writeInt(node.id());
    output.writeUTF(node.name());
    output.writeUTF(node.host());
    output.writeShort(node.nativePort());
    output.writeShort(node.httpPort());
    output.writeShort(node.respPort());
    output.writeShort(node.respPortCount());
    output.writeUTF(node.dataDirectory().toString());
  }

  private static StorageNodeConfig readNode(DataInput input, int site) throws IOException {
    return new StorageNodeConfig(
        input.readInt(),
        site,
        input.readUTF(),
        input.readUTF(),
        input.readUnsignedShort(),
        input.readUnsignedShort(),
        input.readUnsignedShort(),
        input.readUnsignedShort(),
        Path.of(input.readUTF()));
  }

  private static void writeAssignment(DataOutput output, Assignment assignment) throws IOException {
    MetadataEncoding.writeList(
        output,
        assignment.replicas(),
        (out, replica) -> {
          out.writeInt(replica.node());
          out.writeShort(replica.threadIndex());
        });
    output.writeInt(assignment.joiningNode());
    output.writeInt(assignment.leavingNode());
  }

  private static Assignment readAssignment(DataInput input) throws IOException {
    return new Assignment(
        MetadataEncoding.readList(
            input, in -> new Assignment.Replica(in.readInt(), in.readUnsignedShort())),
        input.readInt(),
        input.readInt());
  }
}
