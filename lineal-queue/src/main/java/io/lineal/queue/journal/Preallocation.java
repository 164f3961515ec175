package io.lineal.queue.journal;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Linux's {@code fallocate}, which the JDK does not offer. */
final class Preallocation {
  private static final MethodHandle FALLOCATE = findFallocate();

  private Preallocation() {}

  @SuppressWarnings("restricted") // Every command runs with --enable-native-access.
  private static MethodHandle findFallocate() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("fallocate"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  }

  /**
   * Empties the file, and reserves {@code sizeBytes} that read as zeros, without writing them.
   * Returns false if the file system cannot do that or lacks the space.
   */
  static boolean tryAllocate(Path path, long sizeBytes) throws IOException {
    if (!Epoll.isAvailable()) {
      return false; // Its library has the descriptors.
    }
    FileDescriptor file = FileDescriptor.from(path.toString());
    try {
      return (int)
              FALLOCATE.invokeExact(file.intValue(), /* mode= */ 0, /* offset= */ 0L, sizeBytes)
          == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call fallocate on " + path, e);
    } finally {
      file.close();
    }
  }
}
