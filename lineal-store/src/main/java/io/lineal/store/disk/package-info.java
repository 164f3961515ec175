/** Files with direct I/O, and asynchronous reads of them. Tests substitute a simulated disk. */
package io.lineal.store.disk;
