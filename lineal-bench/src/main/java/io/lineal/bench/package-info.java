/** The benchmark: loads records, sends open-loop traffic, checks every answer, and reports. */
package io.lineal.bench;
