/** Serves clients of the native protocol. */
package io.lineal.server.client;
