package io.lineal.encryption;

import static io.lineal.encryption.EncryptingOutputStream.FRAME_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Envelopes and streams return the plaintext, or fail. */
final class CipherTest {
  private final MasterKey masterKey = MasterKey.generate();
  private final Keyring keyring = Keyring.of(new MasterKeys(List.of(masterKey), masterKey));

  @Property(tries = 200, seed = "1")
  void envelopeOpensOnlyUnchangedAndWithItsNonce(
      @ForAll byte[] plaintext, @ForAll int nonce, @ForAll @IntRange(max = 9999) int bitIndex)
      throws IOException {
    byte[] envelope =
        new Encryptor(masterKey).encryptEnvelope(nonce, 7, plaintext, plaintext.length, 0);
    Decryptor decryptor = new Decryptor();

    assertThat(decryptor.tryDecryptEnvelope(keyring, "", nonce, 7, envelope, 0))
        .isEqualTo(plaintext);
    assertThat(decryptor.tryDecryptEnvelope(keyring, "", nonce + 1L, 7, envelope, 0)).isNull();
    assertThat(decryptor.tryDecryptEnvelope(keyring, "", nonce, 8, envelope, 0)).isNull();
    envelope[Long.BYTES + bitIndex / 8 % (envelope.length - Long.BYTES)] ^=
        (byte) (1 << (bitIndex % 8));
    assertThat(decryptor.tryDecryptEnvelope(keyring, "", nonce, 7, envelope, 0)).isNull();
  }

  @Test
  void encryptorRefusesANonceThatIsNotAboveItsLast() {
    Encryptor encryptor = new Encryptor(masterKey);
    byte[] bytes = new byte[Encryptor.TAG_BYTES];
    encryptor.encrypt(5, 5, bytes, 0, 0);
    encryptor.encrypt(6, 1, bytes, 0, 0);

    assertThatIllegalArgumentException().isThrownBy(() -> encryptor.encrypt(5, 5, bytes, 0, 0));
    assertThatIllegalArgumentException().isThrownBy(() -> encryptor.encrypt(6, 1, bytes, 0, 0));
    assertThatIllegalArgumentException().isThrownBy(() -> encryptor.encrypt(6, 0, bytes, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, FRAME_BYTES - 1, FRAME_BYTES, FRAME_BYTES + 1, 3 * FRAME_BYTES})
  void streamFailsIfItIsTruncatedExtendedOrAnother(int length) throws IOException {
    byte[] plaintext = new byte[length];
    new Random(length).nextBytes(plaintext);
    ByteArrayOutputStream target = new ByteArrayOutputStream();
    try (OutputStream output = new EncryptingOutputStream(target, masterKey, 1)) {
      output.write(plaintext, 0, length / 3);
      output.write(plaintext, length / 3, length - length / 3);
    }
    byte[] stored = target.toByteArray();
    int wholeFramesLength = length / FRAME_BYTES * (FRAME_BYTES + Encryptor.ENVELOPE_BYTES);

    assertThat(readStream(stored, 1)).isEqualTo(plaintext);
    assertThatIOException().isThrownBy(() -> readStream(stored, 2));
    for (int changedLength : List.of(wholeFramesLength, stored.length - 1, stored.length + 1)) {
      assertThatIOException().isThrownBy(() -> readStream(Arrays.copyOf(stored, changedLength), 1));
    }
  }

  private byte[] readStream(byte[] stored, int streamId) throws IOException {
    return new DecryptingInputStream(new ByteArrayInputStream(stored), keyring, "", streamId)
        .readAllBytes();
  }
}
