package io.lineal.queue.ledger;

/** A mutable set of indexes in an ensemble, which has at most 31 members. */
final class MemberSet {
  private int bits;

  void add(int member) {
    bits |= 1 << member;
  }

  void remove(int member) {
    bits &= ~(1 << member);
  }

  boolean contains(int member) {
    return (bits & (1 << member)) != 0;
  }

  int size() {
    return Integer.bitCount(bits);
  }

  void clear() {
    bits = 0;
  }
}
