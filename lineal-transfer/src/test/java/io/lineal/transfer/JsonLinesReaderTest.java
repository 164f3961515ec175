package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.SequenceInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class JsonLinesReaderTest {
  @Test
  void rowsAndFailuresKeepTheirOrderAcrossBatches() throws IOException {
    int lineCount = 5000;
    StringBuilder text = new StringBuilder();
    for (int line = 1; line <= lineCount; line++) {
      text.append(line % 7 == 0 ? "\n" : line % 100 == 0 ? "{\n" : formatRow(line));
    }
    InputStream closedInput = InputStream.nullInputStream();
    closedInput.close();
    RowReader reader =
        new JsonLinesReader(
            new SequenceInputStream(
                new ByteArrayInputStream(text.toString().getBytes(UTF_8)), closedInput),
            Row.KEY);

    for (int line = 1; line <= lineCount; line++) {
      if (line % 7 == 0) {
        continue;
      }
      if (line % 100 == 0) {
        assertThatThrownBy(reader::readRow).isInstanceOf(IllegalArgumentException.class);
      } else {
        assertThat(requireNonNull(reader.readRow()).key()).isEqualTo("key" + line);
      }
      assertThat(reader.getLineNumber()).isEqualTo(line);
    }
    assertThatThrownBy(reader::readRow).isInstanceOf(IOException.class);
  }

  @Test
  @Timeout(30)
  void rowOfAnOpenPipeIsNotHeldBack() throws IOException {
    try (PipedOutputStream pipe = new PipedOutputStream()) {
      RowReader reader = new JsonLinesReader(new PipedInputStream(pipe), Row.KEY);
      for (int line = 1; line <= 3; line++) {
        pipe.write(formatRow(line).getBytes(UTF_8));
        assertThat(requireNonNull(reader.readRow()).key()).isEqualTo("key" + line);
      }
    }
  }

  private static String formatRow(int line) {
    return "{\"key\": \"key" + line + "\", \"name\": \"value\"}\n";
  }
}
