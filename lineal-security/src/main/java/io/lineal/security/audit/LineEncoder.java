package io.lineal.security.audit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.protocol.Key;
import io.lineal.status.KeyText;
import io.netty.util.NetUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Encodes lines as JSON Lines. Confined to one thread. */
final class LineEncoder {
  /** Some readers also end a line at U+0085 or U+2028, so the output is ASCII. */
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .rootValueSeparator((String) null)
          .build();

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final String nodeName;
  private final Keyring keyring;
  private @Nullable KeyDigester keyDigester;
  private long formattedMillis = Long.MIN_VALUE;
  private String formattedTime = "";

  /** While {@code keyring} has an active key, the lines contain digests instead of keys. */
  LineEncoder(String nodeName, Keyring keyring) {
    this.nodeName = nodeName;
    this.keyring = keyring;
  }

  byte[] encodeLines(List<AuditLine> lines) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(output)) {
      for (AuditLine line : lines) {
        json.writeStartObject();
        json.writeStringField("time", formatTime(line.timeMillis()));
        json.writeStringField("node", nodeName);
        writeEvent(json, line.event());
        if (line instanceof AuditLine.Summary summary) {
          json.writeStringField("since", formatTime(summary.startMillis()));
          json.writeNumberField("count", summary.eventCount());
          if (summary.recordCount() > 0) {
            json.writeNumberField("record_count", summary.recordCount());
          }
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    }
    return output.toByteArray();
  }

  private void writeEvent(JsonGenerator json, AuditEvent event) throws IOException {
    json.writeStringField("action", event.action());
    json.writeBooleanField("allowed", !event.stream().isFailure());
    writeOptional(json, "identity", event.identity());
    writeOptional(json, "interface", event.origin().interfaceName());
    InetAddress address = event.origin().address();
    if (address != null) {
      json.writeStringField("address", NetUtil.toAddressString(address));
    }
    if (event.origin().port() != 0) {
      json.writeNumberField("port", event.origin().port());
    }
    Key key = event.key();
    if (key != null) {
      writeKey(json, key);
    }
    writeOptional(json, "reason", event.reason());
    writeOptional(json, "detail", event.detail());
  }

  private void writeKey(JsonGenerator json, Key key) throws IOException {
    MasterKey masterKey = keyring.getCurrentKeys().activeKey();
    if (masterKey != null) {
      if (keyDigester == null || keyDigester.getMasterKey().getId() != masterKey.getId()) {
        keyDigester = new KeyDigester(masterKey);
      }
      json.writeStringField("master_key", masterKey.toString());
      json.writeStringField("key_hmac", keyDigester.computeDigest(key));
      return;
    }
    KeyText text = KeyText.of(key);
    writeOptional(json, "key", text.key());
    writeOptional(json, "key_base64", text.keyBase64());
  }

  private static void writeOptional(JsonGenerator json, String name, @Nullable String value)
      throws IOException {
    if (value != null) {
      json.writeStringField(name, value);
    }
  }

  private String formatTime(long millis) {
    if (millis != formattedMillis) {
      formattedMillis = millis;
      formattedTime = TIME_FORMAT.format(Instant.ofEpochMilli(millis));
    }
    return formattedTime;
  }
}
