package io.lineal.frontend;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;

/**
 * The threads that serve the front ends' connections, and their Netty transport.
 *
 * @param http threads of its own, so that rendering JSON never delays a replica's heartbeat
 * @param redis the replicas' threads, which saves hand-offs (journal/frontend-read-path.md)
 */
public record EventLoops(
    EventLoopGroup http,
    EventLoopGroup redis,
    Class<? extends SocketChannel> channelClass,
    Class<? extends ServerChannel> serverChannelClass) {}
