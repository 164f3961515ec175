package io.lineal.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Feeds mutations of valid samples to a target. The system properties {@code fuzz.seed} and {@code
 * fuzz.scale} select other inputs and more of them.
 */
public final class Fuzzer {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int SCALE = Integer.getInteger("fuzz.scale", 1);
  private static final int MAX_MUTATION_COUNT = 4;
  private static final int MAX_RANGE_BYTES = 16;
  private static final int MAX_REPETITION_BITS = 10;
  private static final int MAX_REPORTED_BYTES = 512;
  private static final int[] INTEGERS = {
    0, 1, -1, 255, 65_535, 1 << 20, 1 << 24, 1 << 30, Integer.MAX_VALUE, Integer.MIN_VALUE
  };
  private static final List<byte[]> TOKENS =
      Stream.of(
              "-1",
              "0",
              "999999999",
              "2147483648",
              "9223372036854775808",
              "1e999999",
              "\r\n",
              "\n",
              "\"",
              "'",
              "\\",
              "\\ud800",
              "{",
              "[",
              ",",
              "%",
              "*",
              "$",
              "\0",
              "\357\273\277",
              "\377\376")
          .map(token -> token.getBytes(ISO_8859_1))
          .toList();

  /** Consumes one input, and throws unless it was accepted or refused as documented. */
  @FunctionalInterface
  public interface Target {
    /** Returns true if {@code input} was accepted. */
    boolean consumeInput(byte[] input) throws Exception;
  }

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<byte[]> samples;

  public Fuzzer(List<byte[]> samples) {
    this.samples = samples;
  }

  /** Fails if {@code target} throws, or if the inputs were all accepted or all refused. */
  public void runTarget(int inputCount, Target target) {
    int acceptedCount = 0;
    for (int index = 0; index < inputCount * SCALE; index++) {
      byte[] input = createInput();
      try {
        acceptedCount += target.consumeInput(input) ? 1 : 0;
      } catch (Exception | Error failure) {
        String prefix =
            HexFormat.of().formatHex(input, 0, Math.min(input.length, MAX_REPORTED_BYTES));
        throw new AssertionError(
            String.format(
                Locale.ROOT,
                "input %d of fuzz.seed %d failed; it starts with %s",
                index,
                SEED,
                prefix),
            failure);
      }
    }
    if (acceptedCount == 0 || acceptedCount == inputCount * SCALE) {
      throw new AssertionError(acceptedCount + " inputs were accepted; expected some but not all");
    }
  }

  private byte[] createInput() {
    byte[] input = selectElement(samples);
    for (int remaining = 1 + random.nextInt(MAX_MUTATION_COUNT); remaining > 0; remaining--) {
      input = mutateInput(input);
    }
    return input;
  }

  private byte[] mutateInput(byte[] input) {
    int offset = random.nextInt(input.length + 1);
    int length = random.nextInt(Math.min(input.length - offset, MAX_RANGE_BYTES) + 1);
    return switch (random.nextInt(8)) {
      case 0, 1 -> replaceRange(input, offset, 1, new byte[] {(byte) random.nextInt()});
      case 2 -> replaceRange(input, offset, Integer.BYTES, createInteger());
      case 3 -> replaceRange(input, offset, random.nextInt(3), selectElement(TOKENS));
      case 4 -> replaceRange(input, offset, length, new byte[0]);
      case 5 -> replaceRange(input, offset, input.length, new byte[0]);
      case 6 -> replaceRange(input, offset, 0, selectElement(samples));
      default -> {
        int count = 1 << random.nextInt(MAX_REPETITION_BITS);
        String range = new String(input, offset, length, ISO_8859_1);
        yield replaceRange(input, offset, 0, range.repeat(count).getBytes(ISO_8859_1));
      }
    };
  }

  private byte[] createInteger() {
    int value = INTEGERS[random.nextInt(INTEGERS.length)];
    return ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(value).array();
  }

  private byte[] selectElement(List<byte[]> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static byte[] replaceRange(byte[] input, int offset, int length, byte[] replacement) {
    int end = Math.min(offset + length, input.length);
    return ByteBuffer.allocate(offset + replacement.length + input.length - end)
        .put(input, 0, offset)
        .put(replacement)
        .put(input, end, input.length - end)
        .array();
  }
}
