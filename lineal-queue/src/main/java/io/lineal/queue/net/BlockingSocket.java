package io.lineal.queue.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.nio.channels.SocketChannel;

/** The socket of a channel that has left its event loop, in blocking mode. Buffers are direct. */
interface BlockingSocket {
  int UNKNOWN_CPU = -1;

  /** Appends at least one byte to {@code buffer}. Returns false at the end of the input. */
  boolean readBytes(ByteBuffer buffer) throws IOException;

  /** Writes all remaining bytes of {@code buffer}. */
  void writeBytes(ByteBuffer buffer) throws IOException;

  /** Ends a read or write that another thread is in. */
  void shutDown() throws IOException;

  /** Returns the CPU from which a peer on this machine last sent, or {@link #UNKNOWN_CPU}. */
  default int getSenderCpu() throws IOException {
    return UNKNOWN_CPU;
  }

  /** {@code channel} must be deregistered, and stay open while the result is in use. */
  static BlockingSocket takeSocket(Channel channel) throws IOException {
    return channel instanceof EpollSocketChannel epollChannel
        ? new NativeSocket(epollChannel)
        : new JdkSocket((SocketChannel) ((AbstractNioChannel) channel).unsafe().ch());
  }

  /** For the epoll transport. */
  final class NativeSocket implements BlockingSocket {
    private static final int F_SETFL = 4;
    private static final int SOL_SOCKET = 1;
    private static final int SO_INCOMING_CPU = 49;
    private static final MethodHandle FCNTL = findFcntl();

    private final Socket socket;
    private final boolean isPeerOnThisMachine;

    private NativeSocket(EpollSocketChannel channel) throws IOException {
      socket = (Socket) channel.fd();
      InetAddress peer = channel.remoteAddress().getAddress();
      isPeerOnThisMachine =
          peer.isLoopbackAddress() || peer.equals(channel.localAddress().getAddress());
      if (clearStatusFlags(socket.intValue()) != 0) {
        throw new IOException("cannot set the socket of " + channel + " to blocking mode");
      }
    }

    @SuppressWarnings("restricted") // Every command runs with --enable-native-access.
    private static MethodHandle findFcntl() {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow("fcntl"),
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
    }

    private static int clearStatusFlags(int descriptor) {
      try {
        return (int) FCNTL.invokeExact(descriptor, F_SETFL, 0);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call fcntl on descriptor " + descriptor, e);
      }
    }

    @Override
    public boolean readBytes(ByteBuffer buffer) throws IOException {
      int byteCount = socket.recv(buffer, buffer.position(), buffer.limit());
      buffer.position(buffer.position() + Math.max(byteCount, 0));
      return byteCount > 0;
    }

    @Override
    public void writeBytes(ByteBuffer buffer) throws IOException {
      while (buffer.hasRemaining()) {
        buffer.position(buffer.position() + socket.send(buffer, buffer.position(), buffer.limit()));
      }
    }

    @Override
    public void shutDown() throws IOException {
      try {
        socket.shutdown();
      } catch (NotYetConnectedException e) {
        throw new IOException("the peer has reset the connection", e);
      }
    }

    @Override
    public int getSenderCpu() throws IOException {
      return isPeerOnThisMachine ? socket.getIntOpt(SOL_SOCKET, SO_INCOMING_CPU) : UNKNOWN_CPU;
    }
  }

  /** For the NIO transport. */
  final class JdkSocket implements BlockingSocket {
    private final SocketChannel socket;

    private JdkSocket(SocketChannel socket) throws IOException {
      this.socket = socket;
      socket.configureBlocking(true);
    }

    @Override
    public boolean readBytes(ByteBuffer buffer) throws IOException {
      return socket.read(buffer) > 0;
    }

    @Override
    public void writeBytes(ByteBuffer buffer) throws IOException {
      while (buffer.hasRemaining()) {
        socket.write(buffer);
      }
    }

    @Override
    public void shutDown() throws IOException {
      socket.shutdownInput().shutdownOutput();
    }
  }
}
