/** The JVM options of Lineal's processes, and the CPUs of their threads. */
package io.lineal.server.process;
