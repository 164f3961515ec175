package io.lineal.client;

/** What the reads of one multi-read share. They have one deadline and the same fields. */
final class ReadGroup {
  final long startNanos = System.nanoTime();
  final int keyCount;

  ReadGroup(int keyCount) {
    this.keyCount = Arguments.checkKeyCount(keyCount);
  }
}
