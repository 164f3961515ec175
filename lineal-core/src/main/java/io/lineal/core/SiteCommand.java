package io.lineal.core;

import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.SiteSet;
import java.time.Duration;
import java.util.List;

/** An operator's command to a site. A replica ignores one that does not apply to its state. */
public sealed interface SiteCommand {
  /** Moves the mastership of all records to other sites, and takes none until {@link Undrain}. */
  record Drain() implements SiteCommand {}

  record Undrain() implements SiteCommand {}

  /** F11: the operator states that no takeover or rebuild has replaced the site's running nodes. */
  record Confirm() implements SiteCommand {}

  /** F8: replaces the site's lost records by those of the other sites. */
  record Rebuild() implements SiteCommand {}

  /** W7: makes all sites refuse every request except the writes of a restore. */
  record CloseForRestore() implements SiteCommand {}

  /** L1: lets a closed cluster that was never written take the rows of a bulk load. */
  record StartLoad() implements SiteCommand {}

  record StartRestore() implements SiteCommand {}

  record FinishRestore() implements SiteCommand {}

  /** A1: lets the new site {@code site} join. Any member accepts this command. */
  record Add(int site) implements SiteCommand {
    /** The command expires unless it is repeated, so that a cancelled addition has no effect. */
    public static final Duration VALIDITY = Duration.ofSeconds(5);
  }

  /** A4: makes the site leave the cluster, if it is drained or has never served. */
  record Remove() implements SiteCommand {}

  /**
   * M9: names the site that orders the inserts under {@code prefix}, or removes the prefix if
   * {@code homeSite} is {@link InsertRecord#NO_HOME_SITE}. Any site accepts this command.
   */
  record SetPrefix(KeyPrefix prefix, int homeSite) implements SiteCommand {}

  /** K1: reports why a {@link Takeover} would be refused, and changes nothing. */
  record CheckTakeover(SiteSet lostSites) implements SiteCommand {}

  /** K1: declares {@code lostSites} lost. Any surviving site accepts this command. */
  record Takeover(SiteSet lostSites) implements SiteCommand {}

  /** U3: logs the current format level. Every node of the cluster must be able to read it. */
  record RaiseFormatLevel() implements SiteCommand {}

  /** F10: tells a cut-off site the incarnation of its fence by partition, or 0 for no fence. */
  record Retire(List<Integer> incarnations) implements SiteCommand {}
}
