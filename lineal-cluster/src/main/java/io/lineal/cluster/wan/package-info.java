/**
 * The simulated WAN of a local cluster: a SOCKS5 proxy that delays, caps and cuts the links between
 * sites. It runs as a process of its own, so nodes contain no test hooks.
 */
package io.lineal.cluster.wan;
