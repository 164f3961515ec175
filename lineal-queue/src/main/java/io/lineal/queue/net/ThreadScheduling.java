package io.lineal.queue.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Where, and at which priority, Linux runs a thread. */
public final class ThreadScheduling {
  /** The thread ID that stands for the caller. */
  public static final int CURRENT_THREAD = 0;

  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int MASK_WORD_COUNT = 16;
  private static final MethodHandle GET_AFFINITY =
      findFunction("sched_getaffinity", JAVA_LONG, ADDRESS);
  private static final MethodHandle SET_AFFINITY =
      findFunction("sched_setaffinity", JAVA_LONG, ADDRESS);
  private static final MethodHandle SET_PRIORITY = findFunction("setpriority", JAVA_INT, JAVA_INT);
  private static final int PRIO_PROCESS = 0;

  // glibc has wrappers of sched_setattr and sched_getattr only from 2.41 on.
  private static final MethodHandle SYSCALL = findSyscall();
  private static final long SCHED_SETATTR =
      System.getProperty("os.arch").equals("aarch64") ? 274 : 314;
  private static final long SCHED_GETATTR = SCHED_SETATTR + 1;

  // The first version of struct sched_attr.
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long FLAGS_OFFSET = 8;
  private static final long RUNTIME_OFFSET = 24;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private ThreadScheduling() {}

  /** Returns the CPUs of this process's first thread, which is never pinned. */
  public static List<Integer> getProcessCpus() {
    long[] mask = new long[MASK_WORD_COUNT];
    invokeFunction(GET_AFFINITY, (int) ProcessHandle.current().pid(), mask);
    return BitSet.valueOf(mask).stream().boxed().toList();
  }

  /** Returns the IDs of this process's threads. */
  public static Set<Integer> listThreadIds() {
    try (Stream<Path> threads = Files.list(THREADS)) {
      return threads.map(path -> Integer.valueOf(path.getFileName().toString())).collect(toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the first 15 characters of a thread's name, or "" if it has exited. */
  public static String getThreadName(int threadId) {
    try {
      return Files.readString(THREADS.resolve(threadId + "/comm")).strip();
    } catch (IOException _) {
      return "";
    }
  }

  /** Returns false if the thread has exited or may use none of {@code cpus}. */
  public static boolean setCpus(int threadId, List<Integer> cpus) {
    BitSet mask = new BitSet();
    cpus.forEach(mask::set);
    return invokeFunction(
        SET_AFFINITY, threadId, Arrays.copyOf(mask.toLongArray(), MASK_WORD_COUNT));
  }

  /**
   * Returns false if the thread has exited, or if this would raise its priority without privilege.
   */
  public static boolean setNiceness(int threadId, int niceness) {
    try {
      return (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceness) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set the priority of thread " + threadId, e);
    }
  }

  /**
   * Gives the calling thread, but not those that it starts, a time slice of {@code slice}. From
   * Linux 6.12 on, a thread that wakes preempts one with a longer slice, and otherwise waits for
   * the scheduler's next tick. Its share of the CPU stays the same. Older kernels ignore the slice.
   *
   * @return false if the kernel refuses, as in a sandbox
   */
  public static boolean setTimeSlice(Duration slice) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if (invokeSyscall(SCHED_GETATTR, attributes, ATTRIBUTE_BYTES) != 0) {
        return false;
      }
      attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
      return invokeSyscall(SCHED_SETATTR, attributes, 0) == 0;
    }
  }

  private static long invokeSyscall(long number, MemorySegment attributes, long thirdArgument) {
    try {
      return (long)
          SYSCALL.invokeExact(number, (long) CURRENT_THREAD, attributes, thirdArgument, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make system call " + number, e);
    }
  }

  @SuppressWarnings("restricted") // Every command runs with --enable-native-access.
  private static MethodHandle findSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }

  private static boolean invokeFunction(MethodHandle function, int threadId, long[] mask) {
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
  private static MethodHandle findFunction(String name, MemoryLayout second, MemoryLayout third) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, second, third));
  }
}
