package io.lineal.frontend;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import java.util.List;

/**
 * The threads that serve the front ends' connections, and their Netty transport.
 *
 * @param http threads of its own, so that rendering JSON never delays a replica's heartbeat, and a
 *     stalled replica no health probe
 * @param shards the threads of all replicas, to which an HTTP connection with many record requests
 *     moves
 * @param redis by Redis port, the threads of the replicas that it serves, which saves hand-offs
 *     (journal/frontend-read-path.md)
 */
public record EventLoops(
    EventLoopGroup http,
    EventLoopGroup shards,
    List<EventLoopGroup> redis,
    Class<? extends SocketChannel> channelClass,
    Class<? extends ServerChannel> serverChannelClass) {}
