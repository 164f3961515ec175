package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.core.JsonToken;
import io.lineal.client.FeedPosition;
import io.lineal.frontend.NodeContext;
import io.lineal.protocol.PullRequest.Start;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The change feed. The node keeps no state for a consumer, which sends its position each time. */
record FeedEndpoint(NodeContext node) {
  /** Also bounds how long a request delays a node's shutdown, and outlives its identity. */
  private static final long MAX_WAIT_MILLIS = 2000;

  private static final Pattern PART = Pattern.compile("([0-9]{1,5})/([0-9]{1,5})");

  private enum StartChoice {
    SNAPSHOT,
    CURRENT
  }

  void addRoutes(EndpointDispatcher dispatcher) {
    dispatcher.addRoute(
        POST, "/v1/feed", List.of("start", "part", "wait_ms", "timeout_ms"), this::readFeed);
  }

  private CompletableFuture<Response> readFeed(ApiRequest request) {
    request.caller().policy().checkFeed();
    Parameters parameters = request.parameters();
    int partitionCount = node.config().partitionCount();
    List<FeedPosition> positions = readPosition(request.message().body(), partitionCount);
    boolean startsAtCurrent =
        parameters.getChoice("start", StartChoice.SNAPSHOT) == StartChoice.CURRENT;
    return new FeedPoll(
            node,
            request,
            listPartitions(parameters, partitionCount),
            positions.isEmpty() ? FeedPosition.createEmpty(partitionCount) : positions.getFirst(),
            positions.isEmpty() && startsAtCurrent ? Start.CURRENT : Start.SNAPSHOT,
            Duration.ofMillis(parameters.getNumber("wait_ms", 0, 0, MAX_WAIT_MILLIS)))
        .pollChanges();
  }

  /** Returns the body's position, or nothing for a consumer that starts. */
  private static List<FeedPosition> readPosition(byte[] body, int partitionCount) {
    List<FeedPosition> positions = new ArrayList<>();
    if (body.length > 0) {
      Json.readObject(
          body,
          (name, parser) -> {
            if (name.equals("position")
                && positions.isEmpty()
                && parser.hasToken(JsonToken.VALUE_STRING)) {
              positions.add(parsePosition(parser.getText(), partitionCount));
            } else if (!name.equals("position") || !parser.hasToken(JsonToken.VALUE_NULL)) {
              throw Json.createProblem("expected a body of the form {\"position\": \"POSITION\"}");
            }
          });
    }
    return positions;
  }

  private static FeedPosition parsePosition(String text, int partitionCount) {
    try {
      return FeedPosition.parse(text).checkPartitionCount(partitionCount);
    } catch (IllegalArgumentException exception) {
      throw Problem.ofBadRequest("invalid_position", String.valueOf(exception.getMessage()));
    }
  }

  private static List<Integer> listPartitions(Parameters parameters, int partitionCount) {
    String text = parameters.getText("part");
    Matcher part = PART.matcher(text == null ? "1/1" : text);
    int number = part.matches() ? Integer.parseInt(part.group(1)) : 0;
    int count = part.matches() ? Integer.parseInt(part.group(2)) : 0;
    if (number < 1 || number > count || count > partitionCount) {
      throw Parameters.createProblem(
          "part is '%s'; expected I/N with 1 <= I <= N <= %s, the partition count"
              .formatted(text, partitionCount));
    }
    return IntStream.range(partitionCount * (number - 1) / count, partitionCount * number / count)
        .boxed()
        .toList();
  }
}
