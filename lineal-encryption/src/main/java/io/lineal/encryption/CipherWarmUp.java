package io.lineal.encryption;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The JDK uses the CPU's AES instructions only in code that C2 has compiled, which takes thousands
 * of calls. Until then it encrypts about 25 MB/s, so those calls should be short ones.
 */
final class CipherWarmUp {
  private static final int CALL_COUNT = 20_000;

  /** Reaches both the JDK's loop over 512 bytes and its code for the rest. */
  private static final int LENGTH = 531;

  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private CipherWarmUp() {}

  static void startOnce() {
    if (!STARTED.getAndSet(true)) {
      Thread.ofPlatform().daemon().name("cipher-warm-up").start(CipherWarmUp::runCalls);
    }
  }

  private static void runCalls() {
    Encryptor encryptor = new Encryptor(MasterKey.generate());
    Decryptor decryptor = new Decryptor();
    byte[] bytes = new byte[LENGTH + Encryptor.TAG_BYTES];
    for (int index = 0; index < CALL_COUNT; index++) {
      encryptor.encrypt(index, 0, bytes, 0, LENGTH);
      var _ = decryptor.tryDecrypt(encryptor.getKey(), index, 0, bytes, 0, LENGTH);
    }
  }
}
