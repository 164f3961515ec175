package io.lineal.client;

import io.lineal.protocol.Bytes;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;

/** Where a {@link ChangeFeed} resumes, in any process and at any site of one cluster. Immutable. */
public final class FeedPosition {
  private static final byte FORMAT_VERSION = 2;
  private static final int FIXED_BYTES = 1 + Integer.BYTES;

  private final List<byte[]> partitions;

  /** Takes each partition's {@link io.lineal.protocol.ChangePage#position}, or an empty array. */
  public FeedPosition(List<byte[]> partitions) {
    this.partitions = List.copyOf(partitions);
  }

  /** Returns the position of a consumer that has nothing: its feed starts with a snapshot. */
  public static FeedPosition createEmpty(LinealClient client) {
    return createEmpty(client.getAdmin().getPartitionCount());
  }

  /** Like {@link #createEmpty(LinealClient)}, for a feed of {@code partitionCount} partitions. */
  public static FeedPosition createEmpty(int partitionCount) {
    return new FeedPosition(Collections.nCopies(partitionCount, Bytes.EMPTY));
  }

  /**
   * Parses the result of {@link #encode}, or the positions of consumers that have divided the
   * partitions among them, separated by commas.
   *
   * @throws IllegalArgumentException if {@code text} is corrupt or has an unsupported format
   */
  public static FeedPosition parse(String text) {
    try {
      return Arrays.stream(text.split(",", -1))
          .map(part -> decodeBytes(Base64.getUrlDecoder().decode(part.strip())))
          .reduce(FeedPosition::merge)
          .orElseThrow();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("invalid feed position: " + e.getMessage(), e);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("invalid feed position: it is truncated", e);
    }
  }

  /**
   * Returns a text of URL-safe characters, about 11 for each partition and site, and 16 more for
   * each partition.
   */
  public String encode() {
    int length = FIXED_BYTES + partitions.stream().mapToInt(p -> Short.BYTES + p.length).sum();
    ByteBuffer output = ByteBuffer.allocate(length).put(FORMAT_VERSION);
    partitions.forEach(position -> output.putShort((short) position.length).put(position));
    byte[] bytes = output.array();
    output.putInt(computeChecksum(bytes));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Returns the ID of the cluster that issued the position, or 0 if it is empty. */
  public long getClusterId() {
    return partitions.stream()
        .filter(position -> position.length > 0)
        .mapToLong(position -> PartitionPosition.parse(position).clusterId())
        .findFirst()
        .orElse(0);
  }

  /** Returns each partition's position. The caller must not change the arrays. */
  public List<byte[]> getPartitions() {
    return partitions;
  }

  /** Returns this, or throws {@link IllegalArgumentException} at another partition count. */
  public FeedPosition checkPartitionCount(int partitionCount) {
    if (partitions.size() != partitionCount) {
      throw new IllegalArgumentException("the feed position was issued by another cluster");
    }
    return this;
  }

  private FeedPosition merge(FeedPosition other) {
    List<byte[]> merged = new ArrayList<>(other.checkPartitionCount(partitions.size()).partitions);
    for (int partition = 0; partition < merged.size(); partition++) {
      byte[] position = partitions.get(partition);
      if (merged.get(partition).length == 0) {
        merged.set(partition, position);
      } else if (position.length > 0 && !Arrays.equals(position, merged.get(partition))) {
        throw new IllegalArgumentException("two of its parts cover partition " + partition);
      }
    }
    return new FeedPosition(merged);
  }

  private static FeedPosition decodeBytes(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (input.get() != FORMAT_VERSION) {
      throw new IllegalArgumentException("its format version is unsupported");
    }
    List<byte[]> partitions = new ArrayList<>();
    while (input.remaining() > Integer.BYTES) {
      byte[] position = new byte[Short.toUnsignedInt(input.getShort())];
      input.get(position);
      partitions.add(position);
    }
    if (input.getInt() != computeChecksum(bytes)) {
      throw new IllegalArgumentException("its checksum does not match");
    }
    return new FeedPosition(partitions);
  }

  private static int computeChecksum(byte[] encoding) {
    CRC32C checksum = new CRC32C();
    checksum.update(encoding, 0, encoding.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
