package io.lineal.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The CPUs on which Linux may run a thread. */
public final class CpuAffinity {
  /** The thread ID that stands for the caller. */
  public static final int CURRENT_THREAD = 0;

  private static final int MASK_WORD_COUNT = 16;
  private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");

  private CpuAffinity() {}

  /** Returns the CPUs of this process's first thread, which is never pinned. */
  public static List<Integer> getProcessCpus() {
    long[] mask = new long[MASK_WORD_COUNT];
    invoke(GET_AFFINITY, (int) ProcessHandle.current().pid(), mask);
    return BitSet.valueOf(mask).stream().boxed().toList();
  }

  /** Returns false if the thread has exited or may use none of {@code cpus}. */
  public static boolean setCpus(int threadId, List<Integer> cpus) {
    BitSet mask = new BitSet();
    cpus.forEach(mask::set);
    return invoke(SET_AFFINITY, threadId, Arrays.copyOf(mask.toLongArray(), MASK_WORD_COUNT));
  }

  private static boolean invoke(MethodHandle function, int threadId, long[] mask) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment segment = arena.allocateFrom(JAVA_LONG, mask);
      int result = (int) function.invokeExact(threadId, segment.byteSize(), segment);
      MemorySegment.ofArray(mask).copyFrom(segment);
      return result == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot access the CPU affinity of thread " + threadId, e);
    }
  }

  @SuppressWarnings("restricted") // Every command runs with --enable-native-access.
  private static MethodHandle findFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  }
}
