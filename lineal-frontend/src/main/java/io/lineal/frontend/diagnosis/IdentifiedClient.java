package io.lineal.frontend.diagnosis;

import io.lineal.security.AccessPolicy;
import org.jspecify.annotations.Nullable;

/** A result of {@link io.lineal.core.spi.Responder#getClient} that knows its identity. */
public interface IdentifiedClient {
  /** Returns null if the identity has been removed or has expired. */
  @Nullable AccessPolicy findPolicy();
}
