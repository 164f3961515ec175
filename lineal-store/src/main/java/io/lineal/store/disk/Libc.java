package io.lineal.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.lineal.store.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Collections;

/**
 * The Linux system calls that the JDK does not offer. {@code FileChannel} hides its descriptor,
 * which asynchronous reads need, and aligns direct reads to 4 KiB even on a disk that needs less.
 */
@SuppressWarnings("restricted") // The launcher passes --enable-native-access.
final class Libc {
  private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
  private static final int EINTR = 4;
  private static final int ARGUMENT_COUNT = 5;

  static final int EINVAL = 22;
  static final int O_DIRECT = IS_ARM ? 0x10000 : 0x4000;

  private static final Linker LINKER = Linker.nativeLinker();
  private static final MethodHandle SYSCALL =
      LINKER.downcallHandle(
          LINKER.defaultLookup().findOrThrow("syscall"),
          FunctionDescriptor.of(
              JAVA_LONG,
              Collections.nCopies(1 + ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new)),
          Linker.Option.firstVariadicArg(1),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle STRERROR =
      LINKER.downcallHandle(
          LINKER.defaultLookup().findOrThrow("strerror"),
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT));

  /** On Linux, errno is the only member of the captured state. */
  private static final ThreadLocal<MemorySegment> ERRNO =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

  /** A system call, with its numbers on x86-64 and on AArch64. */
  enum Call {
    OPENAT(257, 56),
    CLOSE(3, 57),
    PREAD(17, 67),
    PWRITE(18, 68),
    FTRUNCATE(77, 46),
    FDATASYNC(75, 83),
    EVENTFD(290, 19),
    IO_SETUP(206, 0),
    IO_DESTROY(207, 1),
    IO_SUBMIT(209, 2),
    IO_GETEVENTS(208, 4);

    private final long number;

    Call(long x86Number, long armNumber) {
      number = IS_ARM ? armNumber : x86Number;
    }
  }

  private Libc() {}

  static long invoke(Call call, long first, long second, long third, long fourth) {
    return invoke(call, first, second, third, fourth, 0);
  }

  /** Returns the call's result, or its negated error number. */
  static long invoke(Call call, long first, long second, long third, long fourth, long fifth) {
    MemorySegment errno = ERRNO.get();
    try {
      while (true) {
        long result =
            (long) SYSCALL.invokeExact(errno, call.number, first, second, third, fourth, fifth);
        // An interrupted close has released its descriptor, which another file may have by now.
        if (result != -1 || errno.get(JAVA_INT, 0) != EINTR || call == Call.CLOSE) {
          return result == -1 ? -errno.get(JAVA_INT, 0) : result;
        }
      }
    } catch (Throwable e) {
      throw new LinkageError("the system call " + call + " could not be made", e);
    }
  }

  /**
   * Returns {@code result}, or throws if it is an error of {@code operation} on {@code subject}.
   */
  static long checkResult(long result, String operation, Object subject) throws IOException {
    if (result < 0) {
      throw new IOException("cannot " + operation + " " + subject + ": " + describeError(-result));
    }
    return result;
  }

  private static String describeError(long errorNumber) {
    try {
      return NativeMemory.ALL.getString((long) STRERROR.invokeExact((int) errorNumber));
    } catch (Throwable e) {
      throw new LinkageError("the call to strerror failed", e);
    }
  }
}
