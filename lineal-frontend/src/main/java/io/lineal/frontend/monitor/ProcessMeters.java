package io.lineal.frontend.monitor;

import io.lineal.security.NodeSecurity;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The metrics that storage nodes and queue nodes both have. */
public final class ProcessMeters {
  private ProcessMeters() {}

  public static PrometheusMeterRegistry createRegistry(
      String siteName, String nodeName, @Nullable NodeSecurity security) {
    PrometheusMeterRegistry registry = NodeMetrics.createRegistry(siteName, nodeName);
    new JvmMemoryMetrics().bindTo(registry);
    FunctionCounter.builder(
            "process.cpu.seconds", ProcessHandle.current(), ProcessMeters::readCpuSeconds)
        .description("CPU time of the process")
        .register(registry);
    new UptimeMetrics().bindTo(registry);
    if (security != null) {
      Gauge.builder(
              "lineal.certificate.expiry.timestamp.seconds",
              () -> security.tls().getCertificateExpiry().getEpochSecond())
          .description("When this node's certificate expires")
          .register(registry);
    }
    Gauge.builder(
            "lineal.audit.log.failing",
            () -> security != null && security.auditLog().isFailing() ? 1 : 0)
        .description("1 while the audit log cannot be written")
        .register(registry);
    return registry;
  }

  private static double readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0;
  }
}
