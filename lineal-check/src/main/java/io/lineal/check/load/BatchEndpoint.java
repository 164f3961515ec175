package io.lineal.check.load;

import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import java.util.List;

/** An interface that takes several requests at once. Responses are in the order of the requests. */
interface BatchEndpoint extends Endpoint {
  /** An interface that also reads several keys with one request. */
  interface MultiReader extends BatchEndpoint {
    List<Response> sendMultiRead(List<String> keys, Request.Level level, Cookie cookie)
        throws InterruptedException;
  }

  /**
   * Sends {@code requests} without a token, and without waiting for a reply in between. Their call
   * IDs count from {@code firstCallId}. Those that the server declares unread get no response.
   */
  List<Response> sendPipeline(long firstCallId, List<Request> requests);

  /**
   * Sends the hash command {@code words}, or its equivalent, which {@code HINCRBY} and {@code
   * HSETNX} have in every interface. Returns the reply that Redis would give, or a failure's {@link
   * Response}.
   */
  Object sendHashCommand(List<String> words) throws InterruptedException;
}
