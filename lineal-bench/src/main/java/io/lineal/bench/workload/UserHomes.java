package io.lineal.bench.workload;

import java.util.SplittableRandom;

/**
 * The home site of every user. One thread relocates users while others read without
 * synchronization: a stale value only sends a request from the previous home.
 */
public final class UserHomes {
  private static final int MAX_RELOCATION_ATTEMPTS = 1000;

  private final int userCount;
  private final KeyOwnership ownership;

  /** By row, the home plus 1, or 0 for the initial home. */
  private final byte[] homes;

  private final AliasTable sites;
  private final SplittableRandom random;

  /** A user without a row in {@code ownership} keeps the initial home. */
  public UserHomes(Workload workload, KeyOwnership ownership) {
    this.ownership = ownership;
    userCount = workload.recordCount();
    homes = new byte[ownership.getRowCount()];
    sites = new AliasTable(workload.sites().weights());
    random = new SplittableRandom(workload.seed());
  }

  public UserHomes(Workload workload) {
    this(workload, KeyOwnership.ofAllKeys(workload));
  }

  /** Returns the home at the first load, by the site weights. It does not depend on the seed. */
  public int getInitialHome(int user) {
    return sites.drawIndex(Hashes.computeHash(0, user));
  }

  public int getHome(int user) {
    int row = ownership.findRow(user);
    int home = row == KeyOwnership.NO_ROW ? -1 : homes[row] - 1;
    return home < 0 ? getInitialHome(user) : home;
  }

  public void setHome(int user, int site) {
    int row = ownership.findRow(user);
    if (row != KeyOwnership.NO_ROW) {
      homes[row] = (byte) (site + 1);
    }
  }

  /**
   * Gives a random user another home. Redrawing both the user and the site when they match makes
   * the flow between two sites symmetric, which preserves the weights.
   */
  public void relocateUser() {
    for (int attempt = 0; attempt < MAX_RELOCATION_ATTEMPTS; attempt++) {
      int user = random.nextInt(userCount);
      int site = sites.drawIndex(random.nextLong());
      if (getHome(user) != site) {
        setHome(user, site);
        return;
      }
    }
  }
}
