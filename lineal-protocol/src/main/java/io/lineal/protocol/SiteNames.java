package io.lineal.protocol;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Reads a list of site names that is indexed by site ID. It has {@link #NONE} at the ID of a
 * removed site, and may end before that ID.
 */
public final class SiteNames {
  public static final String NONE = "";

  private SiteNames() {}

  public static boolean hasSite(List<String> names, int site) {
    return site >= 0 && site < names.size() && !names.get(site).equals(NONE);
  }

  /** Returns the name of {@code site}, or a text such as {@code #5} if it has none. */
  public static String getName(List<String> names, int site) {
    return hasSite(names, site) ? names.get(site) : "#" + site;
  }

  /**
   * Resolves a name as a user types it. Throws {@link IllegalArgumentException} if it is unknown.
   */
  public static int findSite(List<String> names, String name) {
    List<Integer> sites = listIds(names);
    return sites.stream()
        .filter(site -> names.get(site).equalsIgnoreCase(name.strip()))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "site '%s' is unknown; expected one of %s"
                        .formatted(name, sites.stream().map(names::get).toList())));
  }

  public static List<Integer> listIds(List<String> names) {
    return IntStream.range(0, names.size()).filter(site -> hasSite(names, site)).boxed().toList();
  }

  public static int countSites(List<String> names) {
    return names.size() - Collections.frequency(names, NONE);
  }

  /**
   * Compares the site IDs of a configuration with those in use. Sites may have been added or
   * removed since, and the name of a removed site may have returned with a new ID.
   *
   * @param ownName a site that has the same ID in both lists, if they agree
   * @return a message that names the first conflict, if there is one
   */
  public static Optional<String> findConflict(
      List<String> configured, List<String> used, String ownName) {
    return listIds(configured).stream()
        .filter(site -> hasSite(used, site) || configured.get(site).equals(ownName))
        .filter(site -> !configured.get(site).equals(getName(used, site)))
        .findFirst()
        .map(
            site ->
                String.format(
                    Locale.ROOT,
                    "site %s has id = %d in the configuration, but the IDs in use are %s; a site keeps its name and ID, so set id in every [[sites]] table",
                    configured.get(site),
                    site,
                    listIds(used).stream().map(id -> used.get(id) + " = " + id).toList()));
  }
}
