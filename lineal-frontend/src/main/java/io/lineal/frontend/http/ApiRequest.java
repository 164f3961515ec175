package io.lineal.frontend.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lineal.client.Session;
import io.lineal.protocol.Key;

/**
 * A routed request.
 *
 * @param keyText the percent-decoded key of the path, one character for each byte
 */
record ApiRequest(Message message, String keyText, Parameters parameters, Session session) {
  Key getKey() {
    return Key.wrap(keyText.getBytes(ISO_8859_1));
  }
}
