package io.lineal.queue;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/**
 * A value in the site's ZooKeeper, with a local copy. Thread-safe; all but {@link #getCached}
 * block.
 */
public final class SharedValue<T> {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * The versioned stored form of a value, and the decoders of earlier versions that are read.
   *
   * @param writtenVersion returns the version in which {@code encoder} writes a value
   */
  public record Format<T>(
      int version,
      MetadataEncoding.Encoder<T> encoder,
      MetadataEncoding.Decoder<T> decoder,
      Map<Integer, MetadataEncoding.Decoder<T>> earlierDecoders,
      ToIntFunction<T> writtenVersion) {
    public Format(
        int version,
        MetadataEncoding.Encoder<T> encoder,
        MetadataEncoding.Decoder<T> decoder,
        Map<Integer, MetadataEncoding.Decoder<T>> earlierDecoders) {
      this(version, encoder, decoder, earlierDecoders, _ -> version);
    }

    public Format(
        int version, MetadataEncoding.Encoder<T> encoder, MetadataEncoding.Decoder<T> decoder) {
      this(version, encoder, decoder, Map.of());
    }

    public byte[] encode(T value) throws IOException {
      return MetadataEncoding.encode(writtenVersion.applyAsInt(value), value, encoder);
    }

    public T decode(byte[] bytes) throws IOException {
      MetadataEncoding.Decoder<T> earlier =
          bytes.length == 0 ? null : earlierDecoders.get((int) bytes[0]);
      return earlier == null
          ? MetadataEncoding.decode(version, bytes, decoder)
          : MetadataEncoding.decode(bytes[0], bytes, earlier);
    }
  }

  private final MetadataStore metadata;
  private final String path;
  private final Format<T> format;
  private volatile T cached;
  private int cachedVersion = MetadataStore.ABSENT;

  /** {@code initial} stands for the value until one is stored. */
  SharedValue(MetadataStore metadata, String path, Format<T> format, T initial) {
    this.metadata = metadata;
    this.path = path;
    this.format = format;
    this.cached = initial;
  }

  public T getCached() {
    return cached;
  }

  /** Returns the value as one ZooKeeper peer has it. An unchanged value is not transferred. */
  public synchronized T refresh() throws IOException {
    Deadline deadline = new Deadline("reading " + path, TIMEOUT);
    if (metadata.readVersion(path, deadline) > cachedVersion) {
      loadValue(deadline);
    }
    return cached;
  }

  public synchronized boolean isStored() throws IOException {
    loadValue(new Deadline("reading " + path, TIMEOUT));
    return cachedVersion != MetadataStore.ABSENT;
  }

  /** Stores {@code value} unless there is one, and returns the stored value. */
  public synchronized T createIfAbsent(T value) throws IOException {
    Deadline deadline = new Deadline("creating " + path, TIMEOUT);
    for (loadValue(deadline); cachedVersion == MetadataStore.ABSENT; loadValue(deadline)) {
      var _ = compareAndSet(value, deadline);
    }
    return cached;
  }

  /**
   * Replaces the value by compare-and-set, and returns the result. {@code change} must be
   * idempotent: after a lost reply it is applied to its own result.
   */
  public synchronized T update(UnaryOperator<T> change) throws IOException {
    Deadline deadline = new Deadline("changing " + path, TIMEOUT);
    while (true) {
      loadValue(deadline);
      T changed = change.apply(cached);
      if (changed.equals(cached) || compareAndSet(changed, deadline)) {
        return cached;
      }
    }
  }

  private void loadValue(Deadline deadline) throws IOException {
    Optional<MetadataStore.Value> stored = metadata.read(path, deadline);
    if (stored.isPresent() && stored.get().version() > cachedVersion) {
      cached = format.decode(stored.get().data());
      cachedVersion = stored.get().version();
    }
  }

  private boolean compareAndSet(T value, Deadline deadline) throws IOException {
    try {
      boolean stored = metadata.compareAndSet(path, cachedVersion, format.encode(value), deadline);
      if (stored) {
        cached = value;
        cachedVersion++;
      }
      return stored;
    } catch (QueueMismatchException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
