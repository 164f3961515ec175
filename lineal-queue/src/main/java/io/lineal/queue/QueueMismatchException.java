package io.lineal.queue;

/**
 * The queue belongs to another cluster or site, has lost its data (F8), or cannot be created on its
 * configured hosts. A retry cannot help.
 */
public final class QueueMismatchException extends Exception {
  private static final long serialVersionUID = 1;

  QueueMismatchException(String message) {
    super(message);
  }

  static QueueMismatchException forLostQueue(String evidence) {
    return new QueueMismatchException(
        "this site's queue has lost its data ("
            + evidence
            + "); the site commits nothing, because it could reuse acknowledged versions."
            + " Restore the queue nodes' data directories, or empty this node's too"
            + " and run `lineal site rebuild`");
  }
}
