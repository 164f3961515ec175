package io.lineal.core.spi;

/** The log no longer holds a requested position. */
public final class LogTrimmedException extends Exception {
  private static final long serialVersionUID = 1;

  public LogTrimmedException(String message) {
    super(message);
  }

  public LogTrimmedException(long position, long firstPosition) {
    super("position " + position + " is trimmed; the log starts at " + firstPosition);
  }
}
