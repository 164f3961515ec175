/**
 * Which node holds which replica, and which replica leads. Safety never depends on it: the log's
 * fence decides who leads (F2). Everything here runs on the node's control thread unless it says
 * otherwise.
 */
package io.lineal.server.placement;
