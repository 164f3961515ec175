package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands without bin/lineal, with ASCII as the charset and Turkish as the language. */
final class LocaleTest {
  @TempDir private Path directory;

  @BeforeEach
  void writeConfiguration() throws IOException {
    Files.writeString(
        directory.resolve("lineal.toml"),
        """
        name = "test"
        partitions = 1
        replicas = 1
        security_directory = "sécurité"
        [[sites]]
        name = "west"
        [[sites.storage_nodes]]
        name = "storage"
        host = "127.0.0.1"
        data_directory = "storage"
        native_port = 13001
        http_port = 13002
        resp_port = 13003
        [[sites.queue_nodes]]
        name = "queue"
        host = "127.0.0.1"
        data_directory = "queue"
        bookie_port = 13004
        zookeeper_port = 13005
        quorum_port = 13006
        election_port = 13007
        repair_port = 13008
        """);
  }

  @Test
  void argumentsFileNamesAndOutputAreUtf8() throws Exception {
    String script =
        """
        mv lineal.toml año.toml
        lineal certs create --config año.toml
        lineal identity add --config año.toml web --rights WRITE,ADMIN --exclude-fields contraseña
        lineal identity list --config año.toml
        test -f sécurité/identities.toml
        """;

    assertThat(runScript(script).assertSuccess().output())
        .contains("rights [write, admin]", "excluded fields [contraseña]");
  }

  @Test
  void argumentThatIsNotUtf8IsAUsageError() throws Exception {
    runScript("lineal identity add --config lineal.toml web --exclude-fields $(printf 'a\\361o')")
        .assertFailure(2, "argument 7 is not UTF-8");
  }

  @Test
  void fullDiskIsAFailureButAClosedPipeIsNot() throws Exception {
    assertThat(runScript("{ lineal --version; echo status $? >&2; } | true").errors())
        .contains("status 0");
    runScript("lineal --version >/dev/full").assertFailure(1, "cannot write to standard output");
  }

  /** A script carries the exact bytes, whatever the locale of the test's own JVM. */
  private CommandResult runScript(String script) throws Exception {
    Files.writeString(
        directory.resolve("script"),
        "lineal() { \"$JAVA\" --enable-native-access=ALL-UNNAMED -Duser.language=tr io.lineal.cli.Lineal \"$@\"; }\n"
            + script);
    ProcessBuilder builder = new ProcessBuilder("sh", "-e", "script").directory(directory.toFile());
    builder.environment().put("LC_ALL", "C");
    builder
        .environment()
        .put("JAVA", Path.of(System.getProperty("java.home"), "bin", "java").toString());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new CommandResult(process.waitFor(), output, errors);
  }
}
