/**
 * H6: when a replica does its periodic work. One timer and one heartbeat serve all replicas of a
 * shard, so that a steady replica costs little (journal/steady-replicas.md).
 */
package io.lineal.core.tick;
