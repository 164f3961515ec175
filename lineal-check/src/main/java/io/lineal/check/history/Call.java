package io.lineal.check.history;

import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import java.util.Locale;

/**
 * One request and its response. Times are on one monotonic clock that starts with the run.
 *
 * @param id unique and positive
 * @param sessionId 0 if the call carried no session token
 * @param node the storage node that was addressed, or empty if the Java client chose it
 * @param batchId the ID of the first call of its pipeline or multi-read, or 0
 */
public record Call(
    long id,
    long sessionId,
    Protocol protocol,
    int site,
    String node,
    Request request,
    long startNanos,
    long endNanos,
    Response response,
    long batchId) {
  public Call(
      long id,
      long sessionId,
      Protocol protocol,
      int site,
      String node,
      Request request,
      long startNanos,
      long endNanos,
      Response response) {
    this(id, sessionId, protocol, site, node, request, startNanos, endNanos, response, 0);
  }

  /** {@code RELAYED} is the Java client behind a relay that drops, delays and disconnects. */
  public enum Protocol {
    JAVA,
    RELAYED,
    HTTP,
    REDIS
  }

  public String getKey() {
    return request.key();
  }

  public long getVersion() {
    return response.version();
  }

  public boolean hasVersion() {
    return response.version() >= 0;
  }

  public boolean isSuccessfulRead() {
    return request.isRead() && response.outcome() == Outcome.OK;
  }

  public boolean isSuccessfulRead(Request.Level level) {
    return isSuccessfulRead() && request.level() == level;
  }

  public boolean isAcknowledgedWrite() {
    return !request.isRead() && response.outcome() == Outcome.OK;
  }

  public boolean isIndeterminateWrite() {
    return !request.isRead()
        && (response.outcome() == Outcome.UNKNOWN || response.outcome() == Outcome.NO_REPLY);
  }

  /**
   * A failed condition and a write that changes nothing have the guarantees of a {@code LATEST}
   * read too.
   */
  public boolean isLatestRead() {
    return hasVersion() && request.isLinearizable() && !isAcknowledgedWrite();
  }

  public boolean isDuring(Fault fault) {
    return startNanos >= fault.startNanos() && endNanos <= fault.endNanos();
  }

  public Call withResult(Request newRequest, Response newResponse) {
    return new Call(
        id,
        sessionId,
        protocol,
        site,
        node,
        newRequest,
        startNanos,
        endNanos,
        newResponse,
        batchId);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "#%d [%.4f s, %.4f s] site %d %s%s%s: %s -> %s",
        id,
        startNanos / 1e9,
        endNanos / 1e9,
        site,
        protocol,
        node.isEmpty() ? "" : " " + node,
        (sessionId == 0 ? "" : " session " + sessionId) + (batchId == 0 ? "" : " batch " + batchId),
        request,
        response);
  }
}
