package io.lineal.cli;

import io.lineal.client.LinealClient;
import io.lineal.client.Session;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads or writes one record in a session. */
abstract class KeyCommand extends ClientCommand {
  @Mixin EncodingOption encoding;

  @Parameters(index = "0", paramLabel = "KEY", description = "The record's key.")
  String keyText;

  @Option(
      names = "--session",
      paramLabel = "TOKEN",
      description = "Continue the session whose token an earlier --json result contained.")
  private @Nullable String token;

  private @Nullable Session session;

  abstract int runInSession(LinealClient client, Session session, Key key) throws IOException;

  @Override
  final int runWith(LinealClient client) throws IOException {
    session = token == null ? client.createSession() : client.restoreSession(token);
    return runInSession(client, session, encoding.parseKey(keyText));
  }

  @Override
  final void addSessionToken(Map<String, Object> document) {
    if (session != null) {
      document.put("session", session.getToken().encode());
    }
  }
}
