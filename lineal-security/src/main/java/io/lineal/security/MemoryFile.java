package io.lineal.security;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Gives a secret to a library that reads only files, without putting it on a disk. The file is
 * created on first use, and lasts as long as the process. Thread-safe.
 */
final class MemoryFile {
  private static final int MFD_CLOEXEC = 1;

  private @Nullable Path path;
  private @Nullable String contents;

  /** Returns the file's path. A reader that overlaps a change of {@code text} must try again. */
  synchronized Path write(String text) throws IOException {
    if (path == null) {
      path = Path.of("/proc/self/fd/" + createDescriptor());
    }
    if (!text.equals(contents)) {
      contents = null;
      Files.writeString(path, text);
      contents = text;
    }
    return path;
  }

  @SuppressWarnings("restricted") // The launcher passes --enable-native-access.
  private static int createDescriptor() throws IOException {
    Linker linker = Linker.nativeLinker();
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("memfd_create"),
                      FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                  .invokeExact(arena.allocateFrom("lineal"), MFD_CLOEXEC);
    } catch (Throwable e) {
      throw new IOException("cannot call memfd_create", e);
    }
    if (descriptor < 0) {
      throw new IOException("memfd_create failed");
    }
    return descriptor;
  }
}
