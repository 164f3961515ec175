/**
 * Which node holds which replica, and which replica leads. Safety never depends on it: the log's
 * fence decides who leads (F2). {@code SiteMonitor} runs on the node's control thread, and {@code
 * PlacementService} on a thread of its own.
 */
package io.lineal.server.placement;
