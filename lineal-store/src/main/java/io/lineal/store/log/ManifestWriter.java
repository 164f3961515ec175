package io.lineal.store.log;

import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.store.disk.WriteQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes manifests, and knows under which master keys their files are. */
final class ManifestWriter {
  private final ManifestFiles files;
  private final WriteQueue writes;
  private final Keyring keyring;
  private final Deque<Long> pendingKeyIds = new ArrayDeque<>();
  private Set<Long> durableKeyIds = Set.of();
  private long lastKeyId = MasterKey.NO_KEY_ID;

  ManifestWriter(ManifestFiles files, WriteQueue writes, Keyring keyring) {
    this.files = files;
    this.writes = writes;
    this.keyring = keyring;
  }

  void submitManifest(Manifest manifest, Runnable onDurable) {
    MasterKey key = selectKey(manifest.segments());
    byte[] bytes = manifest.encode(key);
    long keyId = MasterKey.getIdOf(key);
    // A crash may have preceded the last process's truncation, so the first write repeats it.
    boolean truncates = keyId != lastKeyId;
    lastKeyId = keyId;
    pendingKeyIds.add(keyId);
    writes.submit(
        () -> files.write(bytes, truncates),
        () -> {
          durableKeyIds = Set.of(pendingKeyIds.remove());
          onDurable.run();
        });
  }

  /** Returns true if a manifest of {@code segments} would get another key than the last one. */
  boolean isKeyOutdated(List<Segment> segments) {
    return MasterKey.getIdOf(selectKey(segments)) != lastKeyId;
  }

  Set<Long> listKeyIds() {
    Set<Long> keyIds =
        new HashSet<>(durableKeyIds.isEmpty() ? files.getOpenedKeyIds() : durableKeyIds);
    keyIds.addAll(pendingKeyIds);
    return keyIds;
  }

  /** While encryption is being turned off, the manifest must still list data keys. */
  private @Nullable MasterKey selectKey(List<Segment> segments) {
    MasterKey activeKey = keyring.findActiveKey();
    if (activeKey != null) {
      return activeKey;
    }
    for (Segment segment : segments) {
      if (segment.key != null) {
        return segment.key.getMasterKey();
      }
    }
    return null;
  }
}
