package io.lineal.server;

import io.lineal.server.net.Shard;
import io.lineal.store.StoreEngine;
import io.lineal.store.disk.AioReader;
import io.lineal.store.disk.DiskReader;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Makes the completions of disk reads events of the shards' own loops. */
final class DiskReaders {
  private DiskReaders() {}

  private record CompletionHandle(AioReader reader, FileDescriptor fd) implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      reader.handleCompletions();
    }

    @Override
    public void close() {} // The store engine owns the descriptor.
  }

  /** Returns a reader for each of {@code shards}. */
  static List<DiskReader> create(StoreEngine stores, List<Shard> shards) throws IOException {
    List<DiskReader> readers = new ArrayList<>();
    for (Shard shard : shards) {
      AioReader reader = stores.createAioReader(shard::deferFromAnyThread, shards.size());
      CompletionHandle handle =
          new CompletionHandle(reader, new FileDescriptor(reader.getEventDescriptor()));
      IoRegistration registration = shard.register(handle).syncUninterruptibly().getNow();
      registration.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
      readers.add(reader);
    }
    return List.copyOf(readers);
  }
}
