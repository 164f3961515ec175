package io.lineal.check.verify;

import io.lineal.check.history.Call;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** P21: checks the calls of an identity that may only read, and not one field. Thread-safe. */
public final class AccessCheck {
  public static final String EXCLUDED_FIELD = "password";
  public static final List<Call.Protocol> PROTOCOLS =
      List.of(Call.Protocol.JAVA, Call.Protocol.HTTP, Call.Protocol.REDIS);

  private static final String PROPERTY = "P21";

  private final List<Violation> violations = new ArrayList<>();
  private final Set<Call.Protocol> protocolsWithRead = EnumSet.noneOf(Call.Protocol.class);
  private final Set<Call.Protocol> protocolsWithDenial = EnumSet.noneOf(Call.Protocol.class);
  private long readCount;
  private long deniedWriteCount;

  /** Adds a call that was not denied. It may have failed because of a fault. */
  public synchronized void addCall(Call call) {
    Map<String, Long> fields = call.response().fields();
    if (!call.request().isRead() && call.hasVersion()) {
      violations.add(Violation.of(PROPERTY, "a write without the right was served", call));
    } else if (fields.containsKey(EXCLUDED_FIELD)) {
      violations.add(Violation.of(PROPERTY, "a read returned an excluded field", call));
    } else if (!fields.isEmpty()) {
      protocolsWithRead.add(call.protocol());
      readCount++;
    }
  }

  public synchronized void addDeniedWrite(Call.Protocol protocol) {
    protocolsWithDenial.add(protocol);
    deniedWriteCount++;
  }

  public synchronized List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  /** Names each interface on which the absence of violations would prove nothing. */
  public synchronized List<String> findCoverageProblems() {
    return PROTOCOLS.stream()
        .filter(
            protocol ->
                !protocolsWithRead.contains(protocol) || !protocolsWithDenial.contains(protocol))
        .map(protocol -> "the restricted identity had no read or no denial through " + protocol)
        .toList();
  }

  public synchronized long getReadCount() {
    return readCount;
  }

  public synchronized long getDeniedWriteCount() {
    return deniedWriteCount;
  }
}
