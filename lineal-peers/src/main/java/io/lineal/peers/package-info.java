/** Runs other stores through the benchmark of {@code lineal bench}. See docs/peers.md. */
package io.lineal.peers;
