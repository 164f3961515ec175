package io.lineal.frontend.redis;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.ExpiryChange;

/** The options of {@code SET}. */
record SetOptions(
    boolean ifAbsent, boolean ifPresent, boolean returnsPrevious, ExpiryChange expiry) {

  static SetOptions parse(Invocation call) {
    boolean ifAbsent = false;
    boolean ifPresent = false;
    boolean returnsPrevious = false;
    ExpiryChange expiry = ExpiryChange.DEFAULT;
    for (int index = 3; index < call.getWordCount(); index++) {
      String keyword = call.getKeyword(index);
      switch (keyword) {
        case "NX" -> ifAbsent = true;
        case "XX" -> ifPresent = true;
        case "GET" -> returnsPrevious = true;
        case "KEEPTTL" -> expiry = selectOnlyExpiry(expiry, ExpiryChange.KEEP);
        default -> {
          index++;
          expiry =
              selectOnlyExpiry(expiry, ExpiryOption.parseName(keyword).parsePositive(call, index));
        }
      }
    }
    if (ifAbsent && ifPresent) {
      throw Invocation.createSyntaxError("NX and XX exclude each other");
    }
    return new SetOptions(ifAbsent, ifPresent, returnsPrevious, expiry);
  }

  boolean isConditionMet(VersionedRecord record) {
    return ReadCommands.hasFields(record) ? !ifAbsent : !ifPresent;
  }

  private static ExpiryChange selectOnlyExpiry(ExpiryChange earlier, ExpiryChange later) {
    if (!earlier.isDefault()) {
      throw Invocation.createSyntaxError("expected at most one of EX, PX, EXAT, PXAT and KEEPTTL");
    }
    return later;
  }
}
