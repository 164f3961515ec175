/** Connections between storage nodes. Each carries messages in one direction. */
package io.lineal.server.peer;
