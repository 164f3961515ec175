package io.lineal.encryption;

import static io.lineal.encryption.EncryptingOutputStream.FRAME_BYTES;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads what an {@link EncryptingOutputStream} wrote, and returns only authenticated bytes. */
public final class DecryptingInputStream extends InputStream {
  private final InputStream source;
  private final Keyring keyring;
  private final String subject;
  private final int streamId;
  private final Decryptor decryptor = new Decryptor();
  private ByteArrayInputStream frame = new ByteArrayInputStream(new byte[0]);
  private long frameIndex;
  private boolean isLastFrame;

  /** {@code subject} names the stream in exceptions. */
  public DecryptingInputStream(InputStream source, Keyring keyring, String subject, int streamId) {
    this.source = source;
    this.keyring = keyring;
    this.subject = subject;
    this.streamId = streamId;
  }

  @Override
  public int read() throws IOException {
    readFrameIfEmpty();
    return frame.read();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    readFrameIfEmpty();
    return length == 0 ? 0 : frame.read(target, offset, length);
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private void readFrameIfEmpty() throws IOException {
    if (frame.available() > 0 || isLastFrame) {
      return;
    }
    byte[] envelope = source.readNBytes(Encryptor.ENVELOPE_BYTES + FRAME_BYTES);
    byte[] plaintext =
        decryptor.tryDecryptEnvelope(keyring, subject, frameIndex, streamId, envelope, 0);
    if (plaintext == null) {
      throw new IOException(
          "frame " + frameIndex + " of " + subject + " fails authentication, or is missing");
    }
    frameIndex++;
    isLastFrame = plaintext.length < FRAME_BYTES;
    frame = new ByteArrayInputStream(plaintext);
  }
}
