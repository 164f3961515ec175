package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.Reply.bulk;
import static io.lineal.frontend.redis.Reply.integer;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntSupplier;

/** The commands that clients send when they connect or check a connection. */
record ConnectionCommands(IntSupplier connectionCount, boolean standalone) {
  /** Clients select features by this number; 7.0 has RESP3 and {@code CLUSTER SHARDS}. */
  private static final String REDIS_VERSION = "7.0.0";

  private static final Reply WRONG_TOKEN =
      Reply.error("WRONGPASS the token is unknown, has expired or is another identity's");

  /** What benchmark tools print before a run. Every write is in a durable log. */
  private static final Map<String, String> SETTINGS = Map.of("SAVE", "", "APPENDONLY", "yes");

  void addTo(CommandTable table) {
    table.addLocal("HELLO", -1, this::negotiateProtocol);
    table.addLocal("CLIENT", -2, ConnectionCommands::runClientSubcommand);
    table.addLocal("CONFIG", -2, ConnectionCommands::getSetting);
    table.addLocal("INFO", -1, _ -> bulk(describeServer()));
    table.addLocal(
        "PING",
        -1,
        call -> call.getWordCount() == 1 ? Reply.status("PONG") : bulk(call.getBytes(1)));
    table.addLocal("ECHO", 2, call -> bulk(call.getBytes(1)));
    // As on a Redis master, READONLY has no effect: some cluster clients send it unasked.
    table.addLocal("READONLY", 1, _ -> Reply.OK);
    table.addLocal("READWRITE", 1, _ -> Reply.OK);
    table.addLocal("ASKING", 1, _ -> Reply.OK);
    table.addLocal("QUIT", 1, _ -> Reply.OK);
    table.addLocal("AUTH", -2, ConnectionCommands::authenticateConnection);
    table.addLocal(
        "SELECT",
        2,
        call -> call.getInteger(1) == 0 ? Reply.OK : Reply.error("ERR only database 0 exists"));
  }

  private Reply negotiateProtocol(Invocation call) {
    ConnectionState connection = call.connection();
    if (call.getWordCount() > 1) {
      String version = call.getKeyword(1);
      if (!version.equals("2") && !version.equals("3")) {
        return Reply.error("NOPROTO unsupported protocol version; expected 2 or 3");
      }
      String name = connection.getName();
      for (int index = 2; index < call.getWordCount(); index += 2) {
        switch (call.getKeyword(index)) {
          case "SETNAME" -> name = call.getText(index + 1);
          case "AUTH" -> {
            if (!connection.authenticate(call.getText(index + 1), call.getText(index + 2))) {
              return WRONG_TOKEN;
            }
            index++;
          }
          default -> throw Invocation.createSyntaxError("unknown option " + call.getKeyword(index));
        }
      }
      var _ = connection.getPolicy(); // Refuses a connection that is still unauthenticated.
      connection.setName(name);
      connection.setResp3(version.equals("3"));
    }
    return Reply.map(
        List.of(
            Map.entry("server", bulk("lineal")),
            Map.entry("version", bulk(REDIS_VERSION)),
            Map.entry("proto", integer(connection.isResp3() ? 3 : 2)),
            Map.entry("id", integer(connection.getId())),
            Map.entry("mode", bulk(getMode())),
            Map.entry("role", bulk("master")),
            Map.entry("modules", Reply.array())));
  }

  private static Reply authenticateConnection(Invocation call) {
    if (call.getWordCount() > 3) {
      throw Invocation.createArityError("AUTH");
    }
    String user = call.getWordCount() == 3 ? call.getText(1) : ConnectionState.DEFAULT_USER;
    return call.connection().authenticate(user, call.getText(call.getWordCount() - 1))
        ? Reply.OK
        : WRONG_TOKEN;
  }

  private static Reply runClientSubcommand(Invocation call) {
    ConnectionState connection = call.connection();
    return switch (call.getKeyword(1)) {
      case "SETINFO" -> Reply.OK;
      case "SETNAME" -> {
        connection.setName(call.getText(2));
        yield Reply.OK;
      }
      case "GETNAME" -> connection.getName().isEmpty() ? Reply.NULL : bulk(connection.getName());
      case "ID" -> integer(connection.getId());
      default -> throw call.createUnknownSubcommand();
    };
  }

  private static Reply getSetting(Invocation call) {
    if (!call.getKeyword(1).equals("GET")) {
      throw call.createUnknownSubcommand();
    }
    String value = SETTINGS.get(call.getKeyword(2));
    return Reply.map(value == null ? List.of() : List.of(Map.entry(call.getText(2), bulk(value))));
  }

  private String getMode() {
    return standalone ? "standalone" : "cluster";
  }

  private String describeServer() {
    return String.format(
            Locale.ROOT,
            """
        # Server
        redis_version:%s
        redis_mode:%s
        server_name:lineal

        # Clients
        connected_clients:%d

        # Persistence
        loading:0

        # Replication
        role:master
        master_repl_offset:0

        # Cluster
        cluster_enabled:%d
        """,
            REDIS_VERSION,
            getMode(),
            connectionCount.getAsInt(),
            standalone ? 0 : 1)
        .replace("\n", "\r\n");
  }
}
