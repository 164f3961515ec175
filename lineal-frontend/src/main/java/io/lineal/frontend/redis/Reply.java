package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;

/** A reply, independent of the connection's protocol version. */
@FunctionalInterface
interface Reply {
  Reply OK = status("OK");
  Reply NULL = RespWriter::writeNull;

  void writeTo(RespWriter writer);

  /** An error after which the command is certain not to have taken effect, and may be retried. */
  record Refusal(String text) implements Reply {
    boolean isRedirect() {
      return text.startsWith("MOVED ");
    }

    /** Returns this refusal as an error that no stock client repeats by itself. */
    Refusal withoutRedirect() {
      return isRedirect() ? new Refusal("REFUSED another node leads the slot") : this;
    }

    @Override
    public void writeTo(RespWriter writer) {
      writer.writeError(text);
    }
  }

  static Reply status(String text) {
    return writer -> writer.writeStatus(text);
  }

  static Reply error(String text) {
    return writer -> writer.writeError(text);
  }

  static Reply integer(long value) {
    return writer -> writer.writeInteger(value);
  }

  static Reply flag(boolean value) {
    return integer(value ? 1 : 0);
  }

  static Reply bulk(byte[] bytes) {
    return writer -> writer.writeBulk(bytes, 0, bytes.length);
  }

  static Reply bulk(String text) {
    return bulk(text.getBytes(UTF_8));
  }

  static Reply array(Reply... elements) {
    return array(List.of(elements));
  }

  static Reply array(List<Reply> elements) {
    return writer -> {
      writer.writeArrayHeader(elements.size());
      elements.forEach(element -> element.writeTo(writer));
    };
  }

  static Reply map(List<Map.Entry<String, Reply>> entries) {
    return writer -> {
      writer.writeMapHeader(entries.size());
      for (Map.Entry<String, Reply> entry : entries) {
        bulk(entry.getKey()).writeTo(writer);
        entry.getValue().writeTo(writer);
      }
    };
  }
}
