/**
 * H1: whether a replica makes progress. It is measured outside the store and the log, so it holds
 * for any implementation of them.
 */
package io.lineal.core.health;
