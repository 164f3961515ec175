/** Runs the partition replicas of a storage node. */
package io.lineal.server.replica;
