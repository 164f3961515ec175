/** The MongoDB adapter. */
package io.lineal.peers.mongodb;
