/**
 * The native protocol, which clients and storage nodes speak. See docs/wire-protocol.md.
 *
 * <p>{@link io.lineal.protocol.wire.Frames} reads and writes frames. Each frame type is a record
 * that holds its own encoding.
 */
package io.lineal.protocol.wire;
