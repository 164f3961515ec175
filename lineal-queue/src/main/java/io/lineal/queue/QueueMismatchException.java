package io.lineal.queue;

/** The queue belongs to another cluster or site, or has lost its data (F8). A retry cannot help. */
public final class QueueMismatchException extends Exception {
  private static final long serialVersionUID = 1;

  public QueueMismatchException(String message) {
    super(message);
  }
}
