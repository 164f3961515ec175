package io.lineal.queue.journal;

/** A queue node's answer to the fence check of one ledger. The ordinal is sent to clients. */
public enum FenceVerdict {
  NOT_FENCED,
  FENCED,

  /** The node has received no entry of the ledger, so it does not vote. */
  UNKNOWN_LEDGER
}
