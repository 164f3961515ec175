/**
 * Encryption at rest, for the stores, the queue's entries and backups (docs/encryption.md).
 *
 * <p>Data is encrypted with AES-256-GCM under a random data key, which is stored beside it, wrapped
 * by a master key. journal/encryption.md shows why no nonce repeats.
 */
package io.lineal.encryption;
