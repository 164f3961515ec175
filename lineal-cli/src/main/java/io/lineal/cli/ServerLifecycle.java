package io.lineal.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a hung disk from blocking a running node's threads through its log, or its exit. */
final class ServerLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(ServerLifecycle.class);

  /** Covers the handovers, and ends before systemd or {@code cluster stop} would send SIGKILL. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private static final String APPENDER_NAME = "stderr";
  private static final int MAX_QUEUED_LOG_EVENT_COUNT = 4096;

  private ServerLifecycle() {}

  /** Runs {@code closeAction} at SIGTERM. Every acknowledged write is durable without it. */
  static void closeAtExit(Runnable closeAction, Duration drainDelay) {
    AsyncAppender appender = startBackgroundLogging();
    Runnable hook =
        () -> {
          Duration timeout = CLOSE_TIMEOUT.plus(drainDelay);
          if (!runWithTimeout(closeAction, timeout)) {
            LOG.warn("The node did not close in {} s, and exits anyway", timeout.toSeconds());
          }
          appender.stop(); // Waits at most 1 s for the queued events.
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
  }

  /** Returns false if {@code action} is still running after {@code timeout}. */
  private static boolean runWithTimeout(Runnable action, Duration timeout) {
    try {
      return Thread.ofPlatform().daemon().name("close").start(action).join(timeout);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Log events are dropped while the queue is full. */
  private static AsyncAppender startBackgroundLogging() {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    ch.qos.logback.classic.Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    Appender<ILoggingEvent> console = root.getAppender(APPENDER_NAME);
    AsyncAppender appender = new AsyncAppender();
    appender.setContext(context);
    appender.setName("log");
    appender.setQueueSize(MAX_QUEUED_LOG_EVENT_COUNT);
    appender.setNeverBlock(true);
    appender.addAppender(console);
    appender.start();
    root.addAppender(appender);
    root.detachAppender(console);
    return appender;
  }
}
