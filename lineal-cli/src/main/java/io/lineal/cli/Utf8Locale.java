package io.lineal.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives the process a UTF-8 locale. The JVM takes the charset of arguments, variables and file
 * names from the locale in which it starts, and no property overrides that. See
 * journal/locale-independence.md.
 */
final class Utf8Locale {
  private static final String NAME = "C.UTF-8";
  private static final String VARIABLE = "LC_ALL";

  private Utf8Locale() {}

  static boolean isActive() {
    return System.getProperty("sun.jnu.encoding").equals("UTF-8");
  }

  /**
   * Runs this process's command line again in {@link #NAME}, with the same process ID and streams.
   * It returns only if the locale is UTF-8 already, or {@link #NAME} is not installed.
   */
  static void restartIfNeeded() throws IOException {
    if (isActive() || NAME.equals(System.getenv(VARIABLE))) {
      return;
    }
    byte[] commandLine = Files.readAllBytes(Path.of("/proc/self/cmdline"));
    try (Arena arena = Arena.ofConfined()) {
      findFunction("setenv", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_INT))
          .invoke(arena.allocateFrom(VARIABLE), arena.allocateFrom(NAME), /* overwrite */ 1);
      findFunction("execv", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS))
          .invoke(arena.allocateFrom("/proc/self/exe"), createArgumentVector(arena, commandLine));
    } catch (Throwable e) {
      throw new IOException("cannot restart with " + VARIABLE + "=" + NAME + ": " + e, e);
    }
    throw new IOException("cannot restart with " + VARIABLE + "=" + NAME + "; set that variable");
  }

  /** Returns pointers to the zero-terminated strings of {@code commandLine}, and a null one. */
  private static MemorySegment createArgumentVector(Arena arena, byte[] commandLine) {
    MemorySegment strings = arena.allocateFrom(JAVA_BYTE, commandLine);
    MemorySegment vector = arena.allocate(ADDRESS, commandLine.length + 1L);
    int count = 0;
    for (int index = 0; index < commandLine.length; index++) {
      if (index == 0 || commandLine[index - 1] == 0) {
        vector.setAtIndex(ADDRESS, count++, strings.asSlice(index));
      }
    }
    return vector;
  }

  @SuppressWarnings("restricted") // Java has no other way to call exec.
  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
