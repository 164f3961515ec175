/**
 * Backup and restore. A backup is a stored change feed: its first increment has the snapshot, and
 * each later one continues from the position of the one before.
 */
package io.lineal.backup;
