package io.lineal.cluster.wan;

import java.util.List;

/**
 * The one JSON document of a control connection. Without changes, it only asks for a report.
 *
 * @param reload true to read the configuration again first, after a change of its sites
 */
record ControlRequest(int format, List<LinkChange> changes, boolean reload) {
  static final int MAX_BYTES = 1 << 20;
  static final int TIMEOUT_MILLIS = 10_000;

  ControlRequest {
    LinkReport.checkFormat(format);
    changes = List.copyOf(changes);
  }
}
