package io.lineal.core.format;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * G6: all keys that the source of a copy has after {@code from}, up to and including {@code to}.
 * Any other record of that range that the horizon of {@code round} covers was deleted and purged.
 *
 * <p>The receiver replaces such a record by a <b>marker</b>: a header that reads as absent, and has
 * the round's floor as its version. A replay from an older checkpoint then skips the key's
 * mutations.
 */
public record Sweep(PurgeRound round, ScanPosition from, ScanPosition to, List<Key> keys) {
  /** The master that a marker names. No site has this ID. */
  private static final int MARKER_SITE = Byte.MAX_VALUE;

  static Sweep read(ByteBuffer input) {
    PurgeRound round = PurgeRound.read(input);
    ScanPosition from = new ScanPosition(input.getInt(), readKeyBytes(input));
    ScanPosition to = new ScanPosition(input.getInt(), readKeyBytes(input));
    List<Key> keys = new ArrayList<>();
    while (input.hasRemaining()) {
      byte[] key = readKeyBytes(input);
      keys.add(Key.copyOf(key, 0, key.length));
    }
    return new Sweep(round, from, to, keys);
  }

  void write(ByteSink output) {
    round.write(output);
    writeKeyBytes(output.putInt(from.slot()), from.afterKey());
    writeKeyBytes(output.putInt(to.slot()), to.afterKey());
    keys.forEach(key -> writeKeyBytes(output, key.getBytes()));
  }

  private static byte[] readKeyBytes(ByteBuffer input) {
    byte[] key = new byte[input.getChar()];
    input.get(key);
    return key;
  }

  private static void writeKeyBytes(ByteSink output, byte[] key) {
    output.putShort(key.length).put(key);
  }

  public byte[] createMarker() {
    byte[] marker = RecordFormat.createHeader(round.versionFloor(), MARKER_SITE);
    RecordFormat.setLastMutation(marker, 0, round.number());
    return marker;
  }

  public static boolean isMarker(byte[] header) {
    return RecordFormat.getMasterSite(header, 0) == MARKER_SITE;
  }

  static long getRoundNumber(byte[] marker) {
    return RecordFormat.getSequence(marker, 0);
  }
}
