/**
 * A site's durable queue: {@link io.lineal.queue.QueueNode} is the server and {@link
 * io.lineal.queue.QueueClient} gives the partition logs. See docs/queue.md.
 */
package io.lineal.queue;
