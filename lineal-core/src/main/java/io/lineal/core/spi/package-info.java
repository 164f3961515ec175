/**
 * What the core needs from its environment. The server implements these interfaces with real I/O,
 * and the simulator with seeded fakes.
 *
 * <p>One thread owns a partition replica. The core calls these interfaces on that thread only, and
 * no call may block. Every callback runs on that thread, and never inside the call that took it.
 */
package io.lineal.core.spi;
