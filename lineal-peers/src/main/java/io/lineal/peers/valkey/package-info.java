/** The Valkey adapter. */
package io.lineal.peers.valkey;
