package io.lineal.queue;

/** How far a node's disk can be trusted to hold everything that the node acknowledged (F5). */
enum DiskState {
  /** Empty or damaged. */
  INCOMPLETE,
  /** Undamaged, but a copy of the files that the node wrote, and so possibly an old one. */
  COPIED,
  /** The files that the node wrote, with no sign of a rollback. */
  ORIGINAL,
  /** The node has caught up since it started. */
  CURRENT
}
