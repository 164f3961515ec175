package io.lineal.bench.workload;

import java.util.SplittableRandom;

/**
 * The home site of every user. One thread relocates users while others read without
 * synchronization: a stale value only sends a request from the previous home.
 */
public final class UserHomes {
  private static final int MAX_RELOCATION_ATTEMPTS = 1000;

  private final byte[] homes;
  private final AliasTable sites;
  private final SplittableRandom random;

  /** Assigns homes by the site weights. The assignment does not depend on the seed. */
  public UserHomes(Workload workload) {
    homes = new byte[workload.recordCount()];
    sites = new AliasTable(workload.sites().weights());
    random = new SplittableRandom(workload.seed());
    for (int user = 0; user < homes.length; user++) {
      homes[user] = (byte) sites.drawIndex(Hashes.computeHash(0, user));
    }
  }

  public int getHome(int user) {
    return homes[user];
  }

  public void setHome(int user, int site) {
    homes[user] = (byte) site;
  }

  /**
   * Gives a random user another home. Redrawing both the user and the site when they match makes
   * the flow between two sites symmetric, which preserves the weights.
   */
  public void relocateUser() {
    for (int attempt = 0; attempt < MAX_RELOCATION_ATTEMPTS; attempt++) {
      int user = random.nextInt(homes.length);
      int site = sites.drawIndex(random.nextLong());
      if (homes[user] != site) {
        setHome(user, site);
        return;
      }
    }
  }
}
