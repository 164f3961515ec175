package io.lineal.queue;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view of the default file system that calls a hook before each change of a file or directory.
 * Opening a file for writing counts twice: before it is created, and before it has contents.
 */
final class FaultyFileSystem extends FileSystem {
  interface Hook {
    /** Throws to fail the operation. */
    void beforeChange(String operation, Path path) throws IOException;
  }

  private final Hook hook;
  private final Provider provider = new Provider();

  FaultyFileSystem(Hook hook) {
    this.hook = hook;
  }

  Path wrapPath(Path path) {
    return (Path)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Path.class}, new PathHandler(path));
  }

  private static Path unwrapPath(Path path) {
    return Proxy.isProxyClass(path.getClass())
        ? ((PathHandler) Proxy.getInvocationHandler(path)).delegate
        : path;
  }

  private final class PathHandler implements InvocationHandler {
    private final Path delegate;

    PathHandler(Path delegate) {
      this.delegate = delegate;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
        throws Throwable {
      if (method.getName().equals("getFileSystem")) {
        return FaultyFileSystem.this;
      }
      Object[] unwrapped =
          Stream.ofNullable(arguments)
              .flatMap(Arrays::stream)
              .map(argument -> argument instanceof Path path ? unwrapPath(path) : argument)
              .toArray();
      try {
        Object result = method.invoke(delegate, unwrapped);
        return result instanceof Path path ? wrapPath(path) : result;
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      }
    }
  }

  private final class Provider extends FileSystemProvider {
    private final FileSystemProvider delegate = FileSystems.getDefault().provider();

    private Path announceChange(String operation, Path path) throws IOException {
      hook.beforeChange(operation, unwrapPath(path));
      return unwrapPath(path);
    }

    @Override
    public FileChannel newFileChannel(
        Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
        throws IOException {
      if (options.contains(StandardOpenOption.WRITE)) {
        delegate.newFileChannel(announceChange("open", path), options, attributes).close();
        announceChange("write", path);
        return delegate.newFileChannel(unwrapPath(path), removeCreateNew(options), attributes);
      }
      return delegate.newFileChannel(unwrapPath(path), options, attributes);
    }

    private static Set<OpenOption> removeCreateNew(Set<? extends OpenOption> options) {
      Set<OpenOption> remaining = new HashSet<>(options);
      remaining.remove(StandardOpenOption.CREATE_NEW);
      return remaining;
    }

    @Override
    public SeekableByteChannel newByteChannel(
        Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
        throws IOException {
      return newFileChannel(path, options, attributes);
    }

    @Override
    public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
      delegate.createDirectory(
          Files.exists(path) ? unwrapPath(path) : announceChange("mkdir", path), attributes);
    }

    @Override
    public void delete(Path path) throws IOException {
      delegate.delete(announceChange("delete", path));
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) throws IOException {
      delegate.copy(unwrapPath(source), announceChange("copy", target), options);
    }

    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
      delegate.move(unwrapPath(source), announceChange("rename", target), options);
    }

    @Override
    public void setAttribute(Path path, String name, Object value, LinkOption... options)
        throws IOException {
      delegate.setAttribute(announceChange("setattr", path), name, value, options);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(
        Path directory, DirectoryStream.Filter<? super Path> filter) throws IOException {
      List<Path> paths;
      try (DirectoryStream<Path> entries =
          delegate.newDirectoryStream(
              unwrapPath(directory), path -> filter.accept(wrapPath(path)))) {
        paths = Streams.stream(entries).map(FaultyFileSystem.this::wrapPath).toList();
      }
      return new DirectoryStream<>() {
        @Override
        public Iterator<Path> iterator() {
          return paths.iterator();
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public boolean isSameFile(Path first, Path second) throws IOException {
      return delegate.isSameFile(unwrapPath(first), unwrapPath(second));
    }

    @Override
    public boolean isHidden(Path path) throws IOException {
      return delegate.isHidden(unwrapPath(path));
    }

    @Override
    public FileStore getFileStore(Path path) throws IOException {
      return delegate.getFileStore(unwrapPath(path));
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
      delegate.checkAccess(unwrapPath(path), modes);
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(
        Path path, Class<V> type, LinkOption... options) {
      return delegate.getFileAttributeView(unwrapPath(path), type, options);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(
        Path path, Class<A> type, LinkOption... options) throws IOException {
      return delegate.readAttributes(unwrapPath(path), type, options);
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String names, LinkOption... options)
        throws IOException {
      return delegate.readAttributes(unwrapPath(path), names, options);
    }

    @Override
    public String getScheme() {
      return "faulty";
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
      return FaultyFileSystem.this;
    }

    @Override
    public Path getPath(URI uri) {
      return wrapPath(delegate.getPath(uri));
    }
  }

  @Override
  public FileSystemProvider provider() {
    return provider;
  }

  @Override
  public void close() {}

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public String getSeparator() {
    return FileSystems.getDefault().getSeparator();
  }

  @Override
  public Iterable<Path> getRootDirectories() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Iterable<FileStore> getFileStores() {
    return FileSystems.getDefault().getFileStores();
  }

  @Override
  public Set<String> supportedFileAttributeViews() {
    return FileSystems.getDefault().supportedFileAttributeViews();
  }

  @Override
  public Path getPath(String first, String... more) {
    return wrapPath(Path.of(first, more));
  }

  @Override
  public PathMatcher getPathMatcher(String pattern) {
    PathMatcher matcher = FileSystems.getDefault().getPathMatcher(pattern);
    return path -> matcher.matches(unwrapPath(path));
  }

  @Override
  public UserPrincipalLookupService getUserPrincipalLookupService() {
    return FileSystems.getDefault().getUserPrincipalLookupService();
  }

  @Override
  public WatchService newWatchService() {
    throw new UnsupportedOperationException();
  }
}
