/**
 * Injects faults into a local cluster and records their intervals. {@code lineal check} adds its
 * scenarios to it, and {@code lineal bench} its measurements.
 */
package io.lineal.cluster.fault;
