package io.lineal.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Master key files and scripts, and what a running process does when they change. */
final class KeyringTest {
  private final MasterKey oldKey = MasterKey.generate();
  private final MasterKey newKey = MasterKey.generate();
  @TempDir private Path directory;

  @Test
  void readsAFileAsPeopleSaveIt() throws IOException {
    MasterKeys keys =
        writeFile(
                "\uFEFF# keys\r\n\r\n  Decrypt-Only\t%s # old\r\n%s"
                    .formatted(oldKey.formatSecret(), newKey.formatSecret()))
            .readKeys();

    assertThat(keys.listIds()).containsExactly(oldKey.getId(), newKey.getId());
    assertThat(keys.getActiveKeyId()).isEqualTo(newKey.getId());
    assertThat(writeFile(keys.formatSecrets()).readKeys().formatSecrets())
        .isEqualTo(keys.formatSecrets());
  }

  /** Stored data names its key by this ID, so the derivation must never change. */
  @Test
  void derivesTheIdWithHmac() throws IOException {
    assertThat(writeFile("A".repeat(43) + "=").readKeys().keys()).hasToString("[b66565c8d0c2a55d]");
  }

  @ParameterizedTest
  @CsvSource({
    "KEY|KEY, 'line 2: a second active key'",
    "|KEYA, 'line 2: expected a key of 32 bytes'",
    "active KEY, 'line 1: expected a key of 32 bytes'",
    "'# KEY', has no key"
  })
  void refusesABadFileWithoutPrintingAKey(String text, String expectedMessage) {
    assertThatIOException()
        .isThrownBy(
            () ->
                writeFile(text.replace("|", "\n").replace("KEY", oldKey.formatSecret())).readKeys())
        .withMessageContaining("master.keys")
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining(oldKey.formatSecret());
  }

  @Test
  void runsAScript() throws IOException {
    String script = "#!/bin/sh\necho " + newKey.formatSecret();

    assertThat(writeFile(script).readKeys().getActiveKeyId()).isEqualTo(newKey.getId());
    assertThatIOException()
        .isThrownBy(() -> writeFile(script + "\nexit 3").readKeys())
        .withMessageContaining("exit code is 3");
  }

  @Test
  void keepsItsKeysIfTheFileIsDeletedInvalidOrLosesOne() throws IOException {
    MasterKeyFile file = writeFile(oldKey.formatSecret());
    Keyring keyring = Keyring.load(file);

    Files.delete(file.path());
    assertThatIOException().isThrownBy(keyring::reload);
    writeFile("");
    assertThatIOException().isThrownBy(keyring::reload);
    assertThat(keyring.getActiveKeyId()).isEqualTo(oldKey.getId());

    writeFile(newKey.formatSecret());
    keyring.reload();
    assertThat(keyring.getActiveKeyId()).isEqualTo(newKey.getId());
    assertThat(keyring.getKey(oldKey.getId(), "").getId()).isEqualTo(oldKey.getId());
  }

  @Test
  void readsTheFileAgainBeforeItReportsAMissingKey() throws IOException {
    Keyring keyring = Keyring.load(writeFile(oldKey.formatSecret()));
    writeFile(new MasterKeys(List.of(oldKey, newKey), newKey).formatSecrets());
    MasterKey unknownKey = MasterKey.generate();

    assertThat(keyring.getKey(newKey.getId(), "").getId()).isEqualTo(newKey.getId());
    assertThat(keyring.getMissingKey()).isNotDone();
    assertThatThrownBy(() -> keyring.getKey(unknownKey.getId(), "the log"))
        .isInstanceOf(MissingKeyException.class)
        .hasMessageContainingAll("the log", unknownKey.toString(), "master.keys");
    assertThat(keyring.getMissingKey()).isDone();
  }

  private MasterKeyFile writeFile(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("master.keys"), text);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    return new MasterKeyFile(file);
  }
}
