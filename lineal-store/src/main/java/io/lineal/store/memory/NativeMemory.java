package io.lineal.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/** Allocates off-heap memory from the C library, which, unlike an arena, does not touch it. */
@SuppressWarnings("restricted") // The launcher passes --enable-native-access.
public final class NativeMemory {
  /** The whole address space. Because it is a constant, the JIT removes its liveness checks. */
  public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  static final long HUGE_PAGE_BYTES = 2 << 20;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int ADDRESS_BITS = 48;
  private static final int VIEW_SHIFT = 30;
  private static final int VIEW_BYTES = 1 << VIEW_SHIFT;

  /**
   * A view of each GiB of addresses that {@link #allocate} has returned. Without uncommon traps,
   * {@link MemorySegment#copy} calls into the VM for an array's length (journal/request-path.md).
   */
  private static final ByteBuffer[] VIEWS = new ByteBuffer[1 << (ADDRESS_BITS - VIEW_SHIFT)];

  private static final MethodHandle ALIGNED_ALLOC =
      linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE =
      linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));

  private NativeMemory() {}

  /**
   * Returns the address of {@code byteCount} uninitialized bytes, a multiple of 2 MiB. They are
   * backed by huge pages if the kernel accepts the advice.
   */
  static long allocate(long byteCount) {
    long address = allocateAligned(HUGE_PAGE_BYTES, byteCount);
    adviseKernel(address, byteCount, MADV_HUGEPAGE);
    createViews(address, address + byteCount);
    return address;
  }

  /** Frees a result of {@link #allocate}. The C library alone could keep it resident. */
  static void discard(long address, long byteCount) {
    adviseKernel(address, byteCount, MADV_DONTNEED);
    free(address);
  }

  private static void adviseKernel(long address, long byteCount, int advice) {
    try {
      MADVISE.invokeExact(address, byteCount, advice);
    } catch (Throwable e) {
      throw new LinkageError("the call to madvise failed", e);
    }
  }

  /** Copies from within one huge page that {@link #allocate} has returned. */
  public static void read(long address, byte[] target, int offset, int length) {
    VIEWS[(int) (address >>> VIEW_SHIFT)].get(
        (int) address & (VIEW_BYTES - 1), target, offset, length);
  }

  /** Like the other {@code read}. It leaves the position of {@code target} as it is. */
  static void read(long address, ByteBuffer target, int offset, int length) {
    target.put(
        offset, VIEWS[(int) (address >>> VIEW_SHIFT)], (int) address & (VIEW_BYTES - 1), length);
  }

  /** Like {@code read}. */
  public static void write(long address, byte[] source, int offset, int length) {
    VIEWS[(int) (address >>> VIEW_SHIFT)].put(
        (int) address & (VIEW_BYTES - 1), source, offset, length);
  }

  /** Returns the address of {@code byteCount} uninitialized bytes, a multiple of the alignment. */
  public static long allocateAligned(long alignment, long byteCount) {
    long address;
    try {
      address = (long) ALIGNED_ALLOC.invokeExact(alignment, byteCount);
    } catch (Throwable e) {
      throw new LinkageError("the call to aligned_alloc failed", e);
    }
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes of native memory");
    }
    return address;
  }

  public static void free(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new LinkageError("the call to free failed", e);
    }
  }

  private static synchronized void createViews(long address, long endAddress) {
    for (long index = address >>> VIEW_SHIFT; index << VIEW_SHIFT < endAddress; index++) {
      if (VIEWS[(int) index] == null) {
        VIEWS[(int) index] = ALL.asSlice(index << VIEW_SHIFT, VIEW_BYTES).asByteBuffer();
      }
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
