package io.lineal.transfer;

import java.util.List;

/** Resolves site names as users type them. */
public final class Sites {
  private Sites() {}

  public static int findSite(List<String> siteNames, String name) {
    for (int site = 0; site < siteNames.size(); site++) {
      if (siteNames.get(site).equalsIgnoreCase(name.strip())) {
        return site;
      }
    }
    throw new IllegalArgumentException(
        "site '" + name + "' is unknown; expected one of " + siteNames);
  }
}
