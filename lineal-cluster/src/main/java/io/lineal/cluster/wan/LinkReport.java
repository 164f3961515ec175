package io.lineal.cluster.wan;

import java.util.List;
import java.util.Locale;

/** The reply to a control request, and the content of the proxy's state file. */
record LinkReport(int format, List<LinkStatus> links) {
  static final int FORMAT_VERSION = 1;

  LinkReport {
    checkFormat(format);
  }

  static void checkFormat(int format) {
    if (format != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT, "expected WAN control format %d, but found %d", FORMAT_VERSION, format));
    }
  }
}
