package io.lineal.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The state of the wall clock, as adjtimex(2) reports it. */
public final class KernelClock {
  /** The result for an unsynchronized clock. Lower ones are the states of a leap second. */
  private static final int TIME_ERROR = 5;

  /** The size of {@code struct timex} on 64-bit Linux. */
  private static final int TIMEX_BYTES = 208;

  @SuppressWarnings("restricted") // Every command runs with --enable-native-access.
  private static final MethodHandle ADJTIMEX =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("adjtimex"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS));

  private KernelClock() {}

  /** Returns true if a time daemon has marked the clock as synchronized. */
  public static boolean isSynchronized() {
    try (Arena arena = Arena.ofConfined()) {
      // A zeroed structure has no mode bit, so the call only reads.
      int state = (int) ADJTIMEX.invokeExact(arena.allocate(TIMEX_BYTES, Long.BYTES));
      return state >= 0 && state < TIME_ERROR;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call adjtimex", e);
    }
  }
}
