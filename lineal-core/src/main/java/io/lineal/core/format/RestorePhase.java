package io.lineal.core.format;

/** W7: how far a restore into the cluster has come. The ordinals are stored, and only grow. */
public enum RestorePhase {
  NONE,
  STARTED,
  FINISHED
}
