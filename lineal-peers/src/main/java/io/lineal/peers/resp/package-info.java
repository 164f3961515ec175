/** The adapter for Valkey and Kvrocks, which speak RESP. */
package io.lineal.peers.resp;
