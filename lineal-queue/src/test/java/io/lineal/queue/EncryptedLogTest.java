package io.lineal.queue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.core.spi.PartitionLog;
import io.lineal.encryption.Decryptor;
import io.lineal.encryption.Encryptor;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MasterKeys;
import io.lineal.encryption.MissingKeyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs whose ledgers have different master keys, on queue nodes that have none. */
final class EncryptedLogTest {
  private static final String PLAINTEXT_MARKER = "plain-Xq7Zw4Rt";
  private static final String ENCRYPTED_MARKER = "secret-h9Lmc2Ny";

  private final MasterKey firstKey = MasterKey.generate();
  private final MasterKey secondKey = MasterKey.generate();
  private volatile MasterKeys keys = MasterKeys.EMPTY;
  @TempDir private Path directory;

  @Test
  void turningEncryptionOnErasesThePlaintextOnceItIsTrimmed() throws Exception {
    try (TestSite site = new TestSite(directory, 1);
        QueueNodePoller poller = new QueueNodePoller(null)) {
      site.startAll();
      Keyring keyring = Keyring.load(() -> keys);
      site.setKeyring(keyring);
      QueueClient client = site.joinClient();
      BlockingWriter writer = site.open(client, 0);
      writer.commit(PLAINTEXT_MARKER);
      assertThat(writer.getWriter().needsNewEpoch()).isFalse();

      for (MasterKey key : List.of(firstKey, secondKey)) {
        keys = new MasterKeys(List.of(firstKey, secondKey), key);
        keyring.reload();
        assertThat(writer.getWriter().needsNewEpoch()).isTrue();
        writer = site.open(client, 0);
        writer.commit(ENCRYPTED_MARKER);
      }
      writer.commit("a");
      writer.commit("b");

      assertThat(writer.readTexts())
          .containsExactly(PLAINTEXT_MARKER, ENCRYPTED_MARKER, ENCRYPTED_MARKER, "a", "b");
      assertThat(isInJournal(site, PLAINTEXT_MARKER)).isTrue();
      assertThat(isInJournal(site, ENCRYPTED_MARKER)).isFalse();
      QueueNodeAddress node = site.getAddresses().getFirst();
      assertThat(poller.fetchKeyUsage(node, TestSite.SITE).orElseThrow().masterKeyIds())
          .containsExactlyInAnyOrder(MasterKey.NO_KEY_ID, firstKey.getId(), secondKey.getId());

      PartitionLog.Writer last = writer.getWriter();
      last.trim(3);
      site.getOwner().runUntil(() -> last.getFirstPosition() == 3);
      Optional<KeyUsage> finished = Optional.of(new KeyUsage(List.of(secondKey.getId()), 0));
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> poller.fetchKeyUsage(node, TestSite.SITE).equals(finished));

      assertThat(isInJournal(site, PLAINTEXT_MARKER)).isFalse();
      assertThat(site.open(client, 0).readTexts()).containsExactly(ENCRYPTED_MARKER, "a", "b");
    }
  }

  @Test
  void nodeWithoutTheKeyNeitherJoinsNorFencesTheWriter() throws Exception {
    try (TestSite site = new TestSite(directory, 1)) {
      site.startAll();
      site.setKeyring(Keyring.of(new MasterKeys(List.of(firstKey), firstKey)));
      QueueClient outdatedClient = site.joinClient();
      site.setKeyring(Keyring.of(new MasterKeys(List.of(firstKey, secondKey), secondKey)));
      BlockingWriter writer = site.open(site.joinClient(), 3);
      writer.commit("a");

      site.setKeyring(Keyring.createEmpty());
      assertThatThrownBy(() -> site.createClient().joinCluster(TestSite.IDENTITY, null))
          .isInstanceOf(MissingKeyException.class)
          .hasMessageContaining("the log of partition 3 is encrypted with master key " + secondKey);
      assertThatThrownBy(() -> site.open(outdatedClient, 3))
          .hasRootCauseInstanceOf(MissingKeyException.class);

      writer.commit("b");
      assertThat(writer.readTexts()).containsExactly("a", "b");
    }
  }

  @Test
  void entryOpensOnlyAtItsOwnPosition() throws IOException {
    Keyring keyring = Keyring.of(new MasterKeys(List.of(firstKey), firstKey));
    byte[] entry = {1, 2, 3};
    byte[] stored =
        LedgerEntryCodec.encrypt(LedgerEntryCodec.encode(entry), new Encryptor(firstKey), 2, 7);
    Decryptor decryptor = new Decryptor();

    assertThat(LedgerEntryCodec.decode(LedgerEntryCodec.decrypt(stored, decryptor, keyring, 2, 7)))
        .isEqualTo(entry);
    assertThatIOException()
        .isThrownBy(() -> LedgerEntryCodec.decrypt(stored, decryptor, keyring, 2, 8));
    assertThatIOException()
        .isThrownBy(() -> LedgerEntryCodec.decrypt(stored, decryptor, keyring, 3, 7));
  }

  private static boolean isInJournal(TestSite site, String marker) throws IOException {
    try (Stream<Path> files = Files.list(site.getDirectory(0).resolve("journal"))) {
      for (Path file : files.toList()) {
        try {
          if (Files.readString(file, ISO_8859_1).contains(marker)) {
            return true;
          }
        } catch (NoSuchFileException _) {
          // The node has just deleted or renamed it.
        }
      }
    }
    return false;
  }
}
