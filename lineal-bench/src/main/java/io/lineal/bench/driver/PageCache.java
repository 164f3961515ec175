package io.lineal.bench.driver;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.lineal.cluster.FileTrees;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Measures how much of a directory's files is in the kernel's page cache, with mincore(2). */
final class PageCache {
  private static final MethodHandle MINCORE =
      linkFunction("mincore", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS));
  private static final int PAGE_BYTES =
      invokeFunction(linkFunction("getpagesize", FunctionDescriptor.of(JAVA_INT)));

  private PageCache() {}

  static long computeCachedBytes(Path directory) throws IOException {
    return FileTrees.sumFiles(directory, (file, _) -> countCachedPages(file) * PAGE_BYTES);
  }

  /** Returns 0 for a file that its node deletes or truncates meanwhile. */
  private static long countCachedPages(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      long size = channel.size();
      try {
        return size == 0
            ? 0
            : countCachedPages(channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena), arena);
      } catch (IOException e) {
        if (channel.size() < size) {
          return 0;
        }
        throw new IOException("cannot count the cached pages of " + file, e);
      }
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private static long countCachedPages(MemorySegment mapping, Arena arena) throws IOException {
    MemorySegment flags = arena.allocate(Math.ceilDiv(mapping.byteSize(), PAGE_BYTES));
    if (invokeFunction(MINCORE, mapping, mapping.byteSize(), flags) != 0) {
      throw new IOException("mincore failed on " + mapping.byteSize() + " bytes");
    }
    long pageCount = 0;
    for (byte flag : flags.toArray(JAVA_BYTE)) {
      pageCount += flag & 1;
    }
    return pageCount;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static int invokeFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot invoke " + function, e);
    }
  }
}
