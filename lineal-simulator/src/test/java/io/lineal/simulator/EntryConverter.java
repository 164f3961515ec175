package io.lineal.simulator;

import io.lineal.core.format.Change;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes a {@link SimulatedLog} store its entries as an earlier release did. */
final class EntryConverter {
  private @Nullable Predicate<Change> omittedChanges;
  private @Nullable Integer referenceSite;
  private boolean usesFirstFormat;

  /** Stores later entries without the changes that {@code isOmitted} accepts. */
  void omitChanges(Predicate<Change> isOmitted) {
    omittedChanges = isOmitted;
  }

  /** Stores later entries in the format of release 0.1.0, until the returned action runs. */
  Runnable useFirstFormat() {
    usesFirstFormat = true;
    return () -> {
      usesFirstFormat = false;
      omittedChanges = null;
    };
  }

  /** B1: stores later entries as release 0.2.0 did at {@code site}, with imports by reference. */
  void logImportsByReference(int site) {
    referenceSite = site;
  }

  byte[] convertEntry(byte[] entry) {
    byte[] stored =
        omittedChanges == null ? entry : OldEntries.removeChanges(entry, omittedChanges);
    if (referenceSite != null) {
      stored = OldEntries.removeImports(stored, referenceSite);
    }
    if (usesFirstFormat) {
      return OldEntries.convertHeader(stored, OldEntries.FIRST_FORMAT_VERSION);
    }
    return referenceSite == null
        ? stored
        : OldEntries.convertHeader(stored, OldEntries.SECOND_FORMAT_VERSION);
  }

  void copyImportModeTo(EntryConverter target) {
    target.referenceSite = referenceSite;
  }
}
