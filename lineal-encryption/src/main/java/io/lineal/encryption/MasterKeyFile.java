package io.lineal.encryption;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A file that has {@link MasterKeys}, or a script that prints them, so that a key service can
 * supply them. A script starts with {@code #!}. All methods block.
 */
public record MasterKeyFile(Path path) implements Keyring.Source {
  private static final Duration SCRIPT_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_BYTES = 1 << 20;

  /** A link whose target is missing exists, so that reading it fails. */
  public boolean exists() {
    return Files.isSymbolicLink(path) || !Files.notExists(path);
  }

  public boolean isScript() throws IOException {
    return exists() && readFile().startsWith("#!");
  }

  /** Returns no keys if the file does not exist. */
  @Override
  public MasterKeys readKeys() throws IOException {
    if (!exists()) {
      return MasterKeys.EMPTY;
    }
    String text = readFile();
    return text.startsWith("#!")
        ? MasterKeys.parse(runScript(), "the output of " + path)
        : MasterKeys.parse(text, path.toString());
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private String readFile() throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      return readText(input);
    } catch (IOException e) {
      throw new IOException("cannot read the master keys from " + path + ": " + e, e);
    }
  }

  private String runScript() throws IOException {
    Process process =
        new ProcessBuilder(path.toAbsolutePath().toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    FutureTask<String> output = new FutureTask<>(() -> readOutput(process));
    Thread.ofPlatform().daemon().name("master-key-script").start(output);
    try {
      return output.get(SCRIPT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException("the master key script " + path + " failed: " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new IOException(
          "the master key script %s did not end in %s s"
              .formatted(path, SCRIPT_TIMEOUT.toSeconds()),
          e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while " + path + " ran");
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  private static String readOutput(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    String text = readText(process.getInputStream());
    if (process.waitFor() != 0) {
      throw new IOException("its exit code is " + process.exitValue());
    }
    return text;
  }

  private static String readText(InputStream input) throws IOException {
    byte[] bytes = input.readNBytes(MAX_BYTES + 1);
    if (bytes.length > MAX_BYTES) {
      throw new IOException("the text exceeds " + MAX_BYTES + " bytes");
    }
    return new String(bytes, UTF_8);
  }
}
