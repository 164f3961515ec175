package io.lineal.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Converts JSON without checked exceptions. */
final class JsonText {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private JsonText() {}

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static String formatJson(Object value) {
    return MAPPER.valueToTree(value).toString();
  }
}
