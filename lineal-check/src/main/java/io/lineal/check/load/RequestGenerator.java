package io.lineal.check.load;

import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Level;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws requests for hot keys, limited to what each interface reports unambiguously. */
record RequestGenerator(RandomGenerator random, List<Integer> siteIds) {
  private static final List<String> FIELDS = List.of("password", "privacy", "email");
  private static final List<Level> LEVELS =
      List.of(Level.DEFAULT, Level.ANY, Level.MONOTONIC, Level.LATEST);

  /** {@code newestVersion} is the highest version of {@code key} that any site has returned. */
  Request createRequest(Protocol protocol, String key, long newestVersion) {
    if (random.nextInt(100) < 55) {
      return createRead(key, newestVersion);
    }
    Request write =
        protocol == Protocol.REDIS
            ? addVersionCondition(Request.createUpdate(key, drawField(), List.of()), newestVersion)
            : createWrite(protocol, key, newestVersion);
    return siteIds.size() > 1 && random.nextInt(8) == 0 ? write.withSiteCount(2) : write;
  }

  Level drawLevel() {
    return LEVELS.get(random.nextInt(LEVELS.size()));
  }

  private Request createRead(String key, long newestVersion) {
    int percentile = random.nextInt(100);
    if (percentile < 25) {
      return Request.createRead(
          key, Level.ANY, percentile == 0 ? Request.UNREACHED_VERSION : newestVersion);
    }
    return Request.createRead(key, drawLevel(), 0);
  }

  private Request createWrite(Protocol protocol, String key, long newestVersion) {
    boolean isHttp = protocol == Protocol.HTTP;
    return switch (random.nextInt(20)) {
      case 0 ->
          Request.createDelete(key)
              .withCondition(isHttp ? Request.IF_PRESENT : Request.UNCONDITIONAL);
      case 1 -> Request.createReplace(key, drawField()).withCondition(Request.IF_ABSENT);
      case 2 -> Request.createUpdate(key, drawField(), List.of()).withCondition(Request.IF_PRESENT);
      case 3 -> addVersionCondition(Request.createReplace(key, FIELDS), newestVersion);
      case 4 -> Request.createUpdate(key, List.of(), drawField());
      case 5, 6 ->
          isHttp
              ? Request.createReplace(key, drawField())
              : Request.createMove(key, siteIds.get(random.nextInt(siteIds.size())));
      default ->
          addVersionCondition(Request.createUpdate(key, drawField(), List.of()), newestVersion);
    };
  }

  /** A version that is not reached yet can fail one attempt and satisfy a later one (T3). */
  private Request addVersionCondition(Request write, long newestVersion) {
    return switch (random.nextInt(10)) {
      case 0, 1 -> write.withCondition(newestVersion);
      case 2 -> write.withCondition(newestVersion + 1);
      default -> write;
    };
  }

  private List<String> drawField() {
    return List.of(FIELDS.get(random.nextInt(FIELDS.size())));
  }
}
