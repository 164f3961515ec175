package io.lineal.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.KeyedCall;
import io.lineal.check.history.KeyedCall.Answer;
import io.lineal.check.history.KeyedCall.Kind;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.IdempotencyKey;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.Write;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sends each attempt of a keyed increment through a random interface, node and site. */
public record KeyedSender(Endpoints endpoints, int siteCount) {
  public static final String FIELD_NAME = "count";

  private static final List<Protocol> PROTOCOLS =
      List.of(Protocol.JAVA, Protocol.HTTP, Protocol.REDIS);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Adds the attempt to {@code call}. */
  public void sendAttempt(KeyedCall call, boolean hasOtherAmount, RandomGenerator random)
      throws InterruptedException {
    StorageNodeConfig node = endpoints.drawNode(random);
    Protocol protocol = PROTOCOLS.get(random.nextInt(PROTOCOLS.size()));
    int amount = hasOtherAmount ? 1_000_000 : 1;
    Answer answer;
    try {
      answer =
          switch (protocol) {
            case JAVA, RELAYED -> sendByJava(call, amount, node);
            case HTTP -> sendByHttp(call, amount, node);
            case REDIS ->
                sendByRedis(
                    call, amount, endpoints.findLeader(node.site(), call.key()).orElse(node));
          };
    } catch (IOException _) {
      answer = Answer.of(Kind.UNKNOWN);
    }
    call.attempts()
        .add(
            new KeyedCall.Attempt(
                protocol + " at site " + node.site(),
                hasOtherAmount,
                System.currentTimeMillis(),
                answer));
  }

  private Answer sendByJava(KeyedCall call, int amount, StorageNodeConfig node) {
    Write write =
        Write.increment(FIELD_NAME, amount)
            .withSiteCount(siteCount)
            .withIdempotencyKey(IdempotencyKey.parse(call.idempotencyKey()));
    try {
      Write conditional = call.version() == null ? write : write.ifVersion(call.version());
      return new Answer(
          Kind.APPLIED, endpoints.getClient(node.site()).write(call.key(), conditional).value());
    } catch (ConditionFailedException e) {
      return new Answer(Kind.CONDITION_FAILED, e.getVersion());
    } catch (RefusedException e) {
      return Answer.of(e.getStatus() == Status.KEY_REUSED ? Kind.KEY_REUSED : Kind.REFUSED);
    } catch (UnknownOutcomeException e) {
      return classifyUnknown(String.valueOf(e.getMessage()));
    }
  }

  private Answer sendByHttp(KeyedCall call, int amount, StorageNodeConfig node)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        endpoints
            .createHttpRequest(node, "/v1/increment/" + call.key() + "?sites=" + siteCount)
            .timeout(HttpEndpoint.REPLY_TIMEOUT)
            .header("Idempotency-Key", call.idempotencyKey())
            .POST(BodyPublishers.ofString("{\"" + FIELD_NAME + "\":" + amount + "}"));
    if (call.version() != null) {
      request.header("If-Match", "\"" + call.version() + "\"");
    }
    HttpResponse<byte[]> reply =
        endpoints.getHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    JsonNode body = MAPPER.readTree(reply.body());
    return switch (reply.statusCode()) {
      case 200 -> new Answer(Kind.APPLIED, body.required("value").asLong());
      case 412 -> new Answer(Kind.CONDITION_FAILED, body.required("version").asLong());
      case 422 -> Answer.of(Kind.KEY_REUSED);
      case 504 -> classifyUnknown(body.required("detail").asText());
      default -> Answer.of(Kind.REFUSED);
    };
  }

  private Answer sendByRedis(KeyedCall call, int amount, StorageNodeConfig node)
      throws IOException {
    List<String> words =
        new ArrayList<>(List.of("RECORD.INCRBY", call.key(), FIELD_NAME, Integer.toString(amount)));
    words.addAll(
        List.of("SITES", Integer.toString(siteCount), "IDEMPOTENCYKEY", call.idempotencyKey()));
    if (call.version() != null) {
      words.addAll(List.of("IFVERSION", call.version().toString()));
    }
    try (RespConnection connection =
        new RespConnection(
            endpoints.getConnector(), node.getRespAddress(), HttpEndpoint.REPLY_TIMEOUT)) {
      connection.sendCommands(List.of(words));
      Object reply = connection.readReply();
      return reply instanceof RespConnection.ErrorReply(String text)
          ? parseRedisError(text)
          : new Answer(Kind.APPLIED, (Long) reply);
    }
  }

  private static Answer parseRedisError(String text) {
    String[] words = text.split(" ", 2);
    return switch (words[0]) {
      case "MISMATCH" -> new Answer(Kind.CONDITION_FAILED, Long.parseLong(words[1]));
      case "KEYREUSED" -> Answer.of(Kind.KEY_REUSED);
      case "UNKNOWN", "MOVED" -> classifyUnknown(text);
      default -> Answer.of(Kind.REFUSED);
    };
  }

  private static Answer classifyUnknown(String message) {
    return Answer.of(message.contains("key has expired") ? Kind.KEY_EXPIRED : Kind.UNKNOWN);
  }
}
