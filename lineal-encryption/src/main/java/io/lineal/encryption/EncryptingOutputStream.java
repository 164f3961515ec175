package io.lineal.encryption;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;

/**
 * Encrypts a stream, as a sequence of envelopes. Each but the last has {@link #FRAME_BYTES} of
 * plaintext, and the last has fewer, so a truncated stream fails authentication. The nonce is the
 * frame's index and the stream's ID.
 */
public final class EncryptingOutputStream extends OutputStream {
  static final int FRAME_BYTES = 64 << 10;

  private final OutputStream target;
  private final MasterKey masterKey;
  private final int streamId;
  private final byte[] frame = new byte[FRAME_BYTES];
  private Encryptor encryptor;
  private int frameLength;
  private long frameIndex;
  private boolean closed;

  /** The reader must know {@code streamId}, which keeps one stream from passing for another. */
  public EncryptingOutputStream(OutputStream target, MasterKey masterKey, int streamId) {
    this.target = target;
    this.masterKey = masterKey;
    this.streamId = streamId;
    encryptor = new Encryptor(masterKey);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, source.length);
    for (int writtenLength = 0; writtenLength < length; ) {
      int count = Math.min(length - writtenLength, FRAME_BYTES - frameLength);
      System.arraycopy(source, offset + writtenLength, frame, frameLength, count);
      writtenLength += count;
      frameLength += count;
      if (frameLength == FRAME_BYTES) {
        writeFrame();
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      try (target) {
        writeFrame();
      }
    }
  }

  private void writeFrame() throws IOException {
    if (encryptor.isExhausted()) {
      encryptor = new Encryptor(masterKey);
    }
    target.write(encryptor.encryptEnvelope(frameIndex++, streamId, frame, frameLength, 0));
    frameLength = 0;
  }
}
