package io.lineal.cluster.fault;

import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Stops processes for {@code pauseTime}, lets them run for {@code runTime}, and repeats that. */
public record PauseCycle(Duration pauseTime, Duration runTime) {
  /** As on a host that shares each CPU with another virtual machine. */
  public static final PauseCycle HALF_CPU =
      new PauseCycle(Duration.ofMillis(10), Duration.ofMillis(10));

  public static final PauseCycle LONG_PAUSES =
      new PauseCycle(Duration.ofMillis(100), Duration.ofMillis(200));

  /** One shell sends all signals, and resumes the processes even if this one is killed. */
  private static final String SCRIPT =
      "trap '' INT TERM HUP; while read -r name; do kill -s \"$name\" \"$@\"; done;"
          + " kill -s CONT \"$@\"";

  /** Repeats the cycle for {@code duration}. The processes run when this returns. */
  public void applyTo(List<Long> pids, Duration duration) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", SCRIPT, "sh"));
    pids.forEach(pid -> command.add(pid.toString()));
    Process shell = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
    long endNanos = System.nanoTime() + duration.toNanos();
    try (Writer signals = shell.outputWriter()) {
      while (System.nanoTime() - endNanos < 0) {
        signals.append("STOP\n").flush();
        Thread.sleep(pauseTime);
        signals.append("CONT\n").flush();
        Thread.sleep(runTime);
      }
    }
    if (shell.waitFor() != 0) {
      throw new IOException("cannot send SIGCONT to the processes " + pids);
    }
  }
}
