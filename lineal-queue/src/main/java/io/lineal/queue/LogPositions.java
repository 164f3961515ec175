package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Committed positions in the logs of one queue, as a storage node stores and sends them.
 *
 * @param positions by partition
 */
public record LogPositions(String queueId, Map<Integer, Long> positions) {
  public static void write(DataOutput output, LogPositions value) throws IOException {
    output.writeUTF(value.queueId);
    MetadataEncoding.writeList(
        output,
        value.positions.entrySet(),
        (out, entry) -> {
          out.writeInt(entry.getKey());
          out.writeLong(entry.getValue());
        });
  }

  public static LogPositions read(DataInput input) throws IOException {
    return new LogPositions(
        input.readUTF(),
        MetadataEncoding.readList(input, in -> Map.entry(in.readInt(), in.readLong())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)));
  }
}
