package io.lineal.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The resources that this process may use, after CPU affinity and container limits. */
public record Machine(int coreCount, long memoryBytes) {
  private static final int MIN_LARGE_CORE_COUNT = 8;

  public static Machine detect() {
    return new Machine(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** Returns true if the optimizing compilers of a local cluster would starve its nodes. */
  public boolean isSmall() {
    return coreCount < MIN_LARGE_CORE_COUNT;
  }
}
