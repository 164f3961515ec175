/** Runs the alias protocol of {@link io.lineal.alias} on a storage node. */
package io.lineal.server.alias;
