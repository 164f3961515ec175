/**
 * Serves the change feed, from which backups are made too (W1 to W4). A leader keeps no state for a
 * consumer: each pull carries its position, and is answered with the means of catch-up.
 */
package io.lineal.core.feed;
