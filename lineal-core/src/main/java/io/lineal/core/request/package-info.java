/** Serving reads and writes: read levels, ordering, forwarding and moves. */
package io.lineal.core.request;
