package io.lineal.core;

/** An operator's order to a site. A replica ignores one that does not apply to its state. */
public enum SiteCommand {
  /** Moves the mastership of all records to other sites, and takes none until {@link #UNDRAIN}. */
  DRAIN,
  UNDRAIN,
  /** F8: replaces the site's lost records by those of the other sites. */
  REBUILD,
  /** W7: makes all sites refuse every request except the writes of a restore. */
  START_RESTORE,
  FINISH_RESTORE
}
