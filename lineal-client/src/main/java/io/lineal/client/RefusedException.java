package io.lineal.client;

import io.lineal.protocol.Limits;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Status;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A read was not served, or a write was not and will not be applied. Retrying is safe, and useful
 * if the refusal {@link #isTransient}.
 */
public sealed class RefusedException extends LinealException permits AliasTakenException {
  private static final long serialVersionUID = 1;

  private final Status status;
  private final boolean isTransient;
  private final OverloadCause overloadCause;

  public RefusedException(Status status) {
    this(status, describeStatus(status));
  }

  public RefusedException(Status status, String message) {
    this(status, message, isTransientStatus(status), OverloadCause.UNSPECIFIED);
  }

  private RefusedException(
      Status status, String message, boolean isTransient, OverloadCause overloadCause) {
    super(message);
    this.status = status;
    this.isTransient = isTransient;
    this.overloadCause = overloadCause;
  }

  static RefusedException forClosedClient() {
    return new RefusedException(
        Status.UNREACHABLE,
        "the client is closed",
        /* isTransient= */ false,
        OverloadCause.UNSPECIFIED);
  }

  public static RefusedException forRateLimit(String message) {
    return forOverload(OverloadCause.RATE_LIMIT, message);
  }

  public static RefusedException forOverload(OverloadCause cause) {
    return forOverload(cause, describeStatus(Status.OVERLOADED));
  }

  static RefusedException forOverload(OverloadCause cause, String message) {
    return new RefusedException(Status.OVERLOADED, message, /* isTransient= */ true, cause);
  }

  /** {@code siteMask} has a bit for each site ID. */
  public static RefusedException forUnreachableSites(int siteMask, List<String> siteNames) {
    String names =
        IntStream.range(0, Limits.MAX_SITE_COUNT)
            .filter(site -> (siteMask & (1 << site)) != 0)
            .mapToObj(site -> SiteNames.getName(siteNames, site))
            .collect(Collectors.joining(", "));
    return new RefusedException(
        Status.UNREACHABLE, describeStatus(Status.UNREACHABLE) + ": " + names);
  }

  /** Returns the cause of the refusal. */
  public Status getStatus() {
    return status;
  }

  /**
   * Returns true if the cause is a fault or an overload, so that the same request on the same
   * client can succeed later. Otherwise the request, the record or the identity must change first.
   */
  public boolean isTransient() {
    return isTransient;
  }

  /** Returns true if the status is {@code OVERLOADED} because the identity exceeds its quota. */
  public boolean isRateLimited() {
    return overloadCause == OverloadCause.RATE_LIMIT;
  }

  /** Returns the limit behind {@code OVERLOADED}, and {@code UNSPECIFIED} for another status. */
  public OverloadCause getOverloadCause() {
    return overloadCause;
  }

  /** Returns true if another attempt of the same write can have another result. */
  boolean concernsOnlyAttempt() {
    return isTransientStatus(status)
        || status == Status.KEY_EXPIRED
        || status == Status.KEY_IN_FUTURE
        || status == Status.NOT_FINALIZED;
  }

  private static boolean isTransientStatus(Status status) {
    return switch (status) {
      case NOT_LEADER,
          UNREACHABLE,
          OVERLOADED,
          QUEUE_FULL,
          DEADLINE_EXCEEDED,
          RESTORING,
          NOT_ORDERED,
          KEY_LIMIT ->
          true;
      default -> false;
    };
  }

  private static String describeStatus(Status status) {
    return switch (status) {
      case NOT_LEADER -> "the node cannot serve the partition";
      case UNREACHABLE -> "a site that the request needs is unreachable";
      case OVERLOADED -> "the storage node is overloaded";
      case QUEUE_FULL -> "the site's queue is at its size limit";
      case DEADLINE_EXCEEDED -> "the timeout expired before the request was served";
      case VERSION_NOT_FOUND -> "the minimum version has not been committed";
      case TOO_LARGE -> "the record would exceed a size limit, or its key has no versions left";
      case FORBIDDEN -> "the identity may not make the request";
      case RESTORING ->
          "a restore into this cluster has not finished; if it was interrupted, run `lineal restore"
              + " --resume`";
      case NOT_AN_INTEGER -> "the field's value is not a 64-bit decimal integer";
      case OVERFLOW -> "the increment would overflow a 64-bit integer";
      case NOT_ORDERED -> "the write cannot follow its predecessor yet";
      case KEY_REUSED -> "the idempotency key was used for a different write to this record";
      case KEY_EXPIRED ->
          "the idempotency key has expired: it is over 60 s old, or older than a change of the"
              + " record's master that lost its keys; check the client's clock";
      case KEY_IN_FUTURE ->
          "the time of the idempotency key is over 5 s ahead of the cluster's clock";
      case KEY_LIMIT -> "the partition's memory for idempotency keys is full";
      case NOT_FINALIZED -> "the request needs a finalized upgrade; run `lineal upgrade finalize`";
      case ALIAS_TAKEN -> "another record has an alias that the write adds";
      case INVALID -> "the request is invalid";
      case OK, UNCHANGED, CONDITION_FAILED, UNKNOWN ->
          throw new IllegalArgumentException("status " + status + " is not a refusal");
    };
  }
}
