package io.lineal.frontend.redis;

/** A Redis glob pattern. Matching takes at most pattern length times text length steps. */
record GlobPattern(byte[] pattern) {
  private static final int MISMATCH = -1;

  boolean matches(byte[] text) {
    int patternIndex = 0;
    int textIndex = 0;
    int afterStar = MISMATCH;
    int starTextIndex = 0;
    while (textIndex < text.length) {
      if (isAt(patternIndex, '*')) {
        afterStar = ++patternIndex;
        starTextIndex = textIndex;
        continue;
      }
      patternIndex = matchElement(patternIndex, text[textIndex++]);
      if (patternIndex == MISMATCH) {
        if (afterStar == MISMATCH) {
          return false;
        }
        patternIndex = afterStar;
        textIndex = ++starTextIndex;
      }
    }
    while (isAt(patternIndex, '*')) {
      patternIndex++;
    }
    return patternIndex == pattern.length;
  }

  /** Returns the index after the element at {@code index} if it matches, else {@link #MISMATCH}. */
  private int matchElement(int index, byte character) {
    if (index == pattern.length) {
      return MISMATCH;
    }
    if (isAt(index, '[')) {
      return matchClass(index + 1, character);
    }
    int literal = skipEscape(index);
    return isAt(index, '?') || pattern[literal] == character ? literal + 1 : MISMATCH;
  }

  private int matchClass(int start, byte character) {
    boolean negated = isAt(start, '^');
    boolean found = false;
    int value = Byte.toUnsignedInt(character);
    int index = negated ? start + 1 : start;
    for (; index < pattern.length && !isAt(index, ']'); index++) {
      index = skipEscape(index);
      int first = Byte.toUnsignedInt(pattern[index]);
      if (isAt(index + 1, '-') && index + 2 < pattern.length) {
        index += 2;
      }
      int last = Byte.toUnsignedInt(pattern[index]);
      found |= value >= Math.min(first, last) && value <= Math.max(first, last);
    }
    return found == negated ? MISMATCH : Math.min(index + 1, pattern.length);
  }

  private int skipEscape(int index) {
    return isAt(index, '\\') && index + 1 < pattern.length ? index + 1 : index;
  }

  private boolean isAt(int index, char character) {
    return index < pattern.length && pattern[index] == character;
  }
}
