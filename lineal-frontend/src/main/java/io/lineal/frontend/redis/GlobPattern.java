package io.lineal.frontend.redis;

import io.lineal.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A Redis glob pattern, as a bit-parallel automaton. State {@code n} means that the first {@code n}
 * elements other than {@code *} have matched. A byte of the text costs one step for 64 elements,
 * whatever the pattern. Not thread-safe.
 */
final class GlobPattern {
  static final int MAX_PATTERN_BYTES = 8 * Limits.MAX_KEY_BYTES;

  private static final int BYTE_VALUE_COUNT = 256;

  private final int elementCount;
  private final int wordCount;

  /** For each byte value, {@link #wordCount} words with the states that it can leave. */
  private final long[] transitions;

  /** The states that a {@code *} follows, which every byte keeps. */
  private final long[] loops;

  private final long[] states;

  GlobPattern(byte[] pattern) {
    List<BitSet> elements = new ArrayList<>();
    BitSet starStates = new BitSet();
    // No key has a byte for any further element.
    for (int index = 0; index < pattern.length && elements.size() <= Limits.MAX_KEY_BYTES; ) {
      if (pattern[index] == '*') {
        starStates.set(elements.size());
        index++;
      } else {
        elements.add(new BitSet(BYTE_VALUE_COUNT));
        index = parseElement(pattern, index, elements.getLast());
      }
    }
    elementCount = elements.size();
    wordCount = elementCount / Long.SIZE + 1;
    transitions = new long[BYTE_VALUE_COUNT * wordCount];
    loops = new long[wordCount];
    states = new long[wordCount];
    starStates.stream().forEach(state -> loops[state / Long.SIZE] |= 1L << state);
    for (int state = 0; state < elementCount; state++) {
      for (int value : elements.get(state).stream().toArray()) {
        transitions[value * wordCount + state / Long.SIZE] |= 1L << state;
      }
    }
  }

  boolean matches(byte[] text) {
    Arrays.fill(states, 0);
    states[0] = 1;
    for (byte character : text) {
      int offset = Byte.toUnsignedInt(character) * wordCount;
      long carry = 0;
      for (int word = 0; word < wordCount; word++) {
        long advancing = states[word] & transitions[offset + word];
        states[word] = (states[word] & loops[word]) | advancing << 1 | carry;
        carry = advancing >>> (Long.SIZE - 1);
      }
    }
    return (states[wordCount - 1] & 1L << elementCount) != 0;
  }

  /** Adds the bytes that the element at {@code index} matches, and returns the index after it. */
  private static int parseElement(byte[] pattern, int index, BitSet values) {
    if (pattern[index] == '[') {
      return parseClass(pattern, index + 1, values);
    }
    if (pattern[index] == '?') {
      values.set(0, BYTE_VALUE_COUNT);
      return index + 1;
    }
    int literal = skipEscape(pattern, index);
    values.set(Byte.toUnsignedInt(pattern[literal]));
    return literal + 1;
  }

  private static int parseClass(byte[] pattern, int start, BitSet values) {
    boolean negated = start < pattern.length && pattern[start] == '^';
    int index = negated ? start + 1 : start;
    for (; index < pattern.length && pattern[index] != ']'; index++) {
      index = skipEscape(pattern, index);
      int first = Byte.toUnsignedInt(pattern[index]);
      if (index + 2 < pattern.length && pattern[index + 1] == '-') {
        index += 2;
      }
      int last = Byte.toUnsignedInt(pattern[index]);
      values.set(Math.min(first, last), Math.max(first, last) + 1);
    }
    if (negated) {
      values.flip(0, BYTE_VALUE_COUNT);
    }
    return index + 1;
  }

  private static int skipEscape(byte[] pattern, int index) {
    return pattern[index] == '\\' && index + 1 < pattern.length ? index + 1 : index;
  }
}
