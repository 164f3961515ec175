package io.lineal.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Streams JSON objects to and from byte arrays. */
final class Json {
  // Field names are users' data, so they are kept out of Jackson's shared symbol table.
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build());

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /** Writes the members of an object. */
  @FunctionalInterface
  interface Members {
    void writeTo(JsonGenerator generator) throws IOException;
  }

  /** Consumes the value of one member; the parser is at its first token. */
  @FunctionalInterface
  interface MemberReader {
    void read(String name, JsonParser parser) throws IOException;
  }

  private Json() {}

  static byte[] writeObject(Members members) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = MAPPER.createGenerator(output)) {
      generator.writeStartObject();
      members.writeTo(generator);
      generator.writeEndObject();
      generator.writeRaw('\n');
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  /**
   * Returns the values that {@code values} writes as the elements of an array, without brackets.
   */
  static byte[] writeElements(Members values) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = MAPPER.createGenerator(output)) {
      values.writeTo(generator.setRootValueSeparator(new SerializedString(",")));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  /** Returns an object with {@code members}, and an array of results of {@link #writeElements}. */
  static byte[] writeObjectWithArray(String arrayName, List<byte[]> elements, Members members) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = MAPPER.createGenerator(output)) {
      generator.writeStartObject();
      members.writeTo(generator);
      generator.writeArrayFieldStart(arrayName);
      generator.flush();
      for (int index = 0; index < elements.size(); index++) {
        if (index > 0) {
          output.write(',');
        }
        output.write(elements.get(index));
      }
      generator.writeEndArray();
      generator.writeEndObject();
      generator.writeRaw('\n');
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  /** Reads a body that is exactly one object, or throws a {@link Problem} that names the cause. */
  static void readObject(byte[] body, MemberReader reader) {
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(body), UTF_8)) {
      throw createProblem("the body is not valid UTF-8");
    }
    int offset =
        Arrays.mismatch(body, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length
            ? BYTE_ORDER_MARK.length
            : 0;
    // Given bytes, Jackson would detect UTF-16, and replace its unpaired surrogates.
    try (JsonParser parser =
        MAPPER.createParser(
            new InputStreamReader(
                new ByteArrayInputStream(body, offset, body.length - offset), UTF_8))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw createProblem("expected a JSON object as the body");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        reader.read(name, parser);
      }
      if (parser.nextToken() != null) {
        throw createProblem("the body has content after the JSON object");
      }
    } catch (JsonProcessingException exception) {
      JsonLocation location = requireNonNullElse(exception.getLocation(), JsonLocation.NA);
      throw createProblem(
          String.format(
              Locale.ROOT,
              "malformed JSON at line %d, column %d: %s",
              location.getLineNr(),
              location.getColumnNr(),
              exception.getOriginalMessage()));
    } catch (IOException exception) {
      throw createProblem("malformed JSON: " + exception.getMessage());
    }
  }

  static Problem createProblem(String detail) {
    return Problem.ofBadRequest("invalid_body", detail);
  }
}
