package io.lineal.frontend.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class PlainTextTest {
  @Test
  void everyByteIsClassifiedAtEveryIndex() {
    for (byte filler : new byte[] {' ', '#', ']', 0x7f}) {
      for (int value = 0; value < 256; value++) {
        boolean isPlainByte = value >= ' ' && value < 0x80 && value != '"' && value != '\\';
        for (int index = 0; index < 21; index++) {
          byte[] bytes = new byte[21];
          Arrays.fill(bytes, filler);
          bytes[index] = (byte) value;
          boolean isOutsideRange = index == 0 || index == 20;
          assertThat(PlainText.isPlain(bytes, 1, 19)).isEqualTo(isPlainByte || isOutsideRange);
        }
      }
    }
  }
}
