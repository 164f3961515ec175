package io.lineal.frontend.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lineal.client.Session;
import io.lineal.frontend.service.Caller;
import io.lineal.protocol.Key;
import java.util.concurrent.Executor;

/**
 * A routed request.
 *
 * @param keyText the percent-decoded key of the path, one character for each byte
 * @param worker the thread on which all but small records are formatted
 */
record ApiRequest(
    ReceivedRequest message,
    String keyText,
    Parameters parameters,
    Session session,
    Caller caller,
    Executor worker) {
  /** Returns false if {@link #session} is a new one, because the request has no token. */
  boolean hasToken() {
    return !message.getSessionTokens().isEmpty();
  }

  Key getKey() {
    return Key.wrap(keyText.getBytes(ISO_8859_1));
  }
}
