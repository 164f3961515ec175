package io.lineal.core.spi;

/** How much room the journal of a queue node has, from most to least. */
public enum QueueSpace {
  AVAILABLE,
  /** The disk is full, and at most two segments remain. Writes are refused. */
  LOW,
  /** The last segment is in use. Imports pause too, so that failovers and trims keep their room. */
  CRITICAL
}
