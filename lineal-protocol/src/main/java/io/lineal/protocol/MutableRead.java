package io.lineal.protocol;

/**
 * A {@link ReadRequest} in an object that is reused, so that a read which the cache can answer
 * allocates nothing. A method that receives one must not keep it.
 */
public final class MutableRead {
  private static final int INITIAL_KEY_BYTES = 48;

  private long requestId;
  private long deadlineNanos;
  private long minVersion;
  private long keyHash;
  private ReadLevel level = ReadLevel.LATEST;
  private byte[] keyBuffer = new byte[INITIAL_KEY_BYTES];
  private int keyLength;

  public void copyFrom(ReadRequest request) {
    setHeader(request.requestId(), request.deadlineNanos(), request.level(), request.minVersion());
    copyKey(request.key().getBytes(), request.key().getBytes().length, request.key().getHash());
  }

  public void copyFrom(MutableRead other) {
    setHeader(other.requestId, other.deadlineNanos, other.level, other.minVersion);
    copyKey(other.keyBuffer, other.keyLength, other.keyHash);
  }

  public void setHeader(long requestId, long deadlineNanos, ReadLevel level, long minVersion) {
    this.requestId = requestId;
    this.deadlineNanos = deadlineNanos;
    this.level = level;
    this.minVersion = minVersion;
  }

  /**
   * Returns the array to whose start the caller writes a key of {@code length} bytes, before it
   * calls {@link #hashKey}.
   */
  public byte[] resizeKey(int length) {
    if (keyBuffer.length < length) {
      keyBuffer = new byte[Math.min(2 * length, Limits.MAX_KEY_BYTES)];
    }
    keyLength = length;
    return keyBuffer;
  }

  public void hashKey() {
    keyHash = Key.hashBytes(keyBuffer, keyLength);
  }

  private void copyKey(byte[] source, int length, long hash) {
    System.arraycopy(source, 0, resizeKey(length), 0, length);
    keyHash = hash;
  }

  public long getRequestId() {
    return requestId;
  }

  public long getDeadlineNanos() {
    return deadlineNanos;
  }

  public long getMinVersion() {
    return minVersion;
  }

  public ReadLevel getLevel() {
    return level;
  }

  /** Returns an array that starts with the key. */
  public byte[] getKeyBuffer() {
    return keyBuffer;
  }

  public int getKeyLength() {
    return keyLength;
  }

  /** Returns the {@link Key#getHash} of the key. */
  public long getKeyHash() {
    return keyHash;
  }

  public int computeSlot() {
    return Slots.computeSlot(keyBuffer, keyLength);
  }

  public Key createKey() {
    return Key.copyOf(keyBuffer, 0, keyLength);
  }

  public ReadRequest createRequest() {
    return new ReadRequest(requestId, createKey(), deadlineNanos, level, minVersion);
  }
}
