package io.lineal.core.catchup;

import io.lineal.core.message.Message.SiteStatus;

/** Another site, as a copy from it sees it. */
public interface SourceSite {
  int getSite();

  int getLeaderNode();

  boolean isReachable();

  SiteStatus getStatus();

  /**
   * O4: returns the size, at most {@code maxBytes}, of a page that may be requested now, or 0. See
   * {@link CopyReceiver.Copy#reservePage}.
   */
  int reservePage(int maxBytes, long inFlightBytes, int excessBytes);
}
