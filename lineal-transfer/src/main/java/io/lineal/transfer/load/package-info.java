/** The loader of a bulk load (L1 to L6), and the commands that close and open a cluster (W7). */
package io.lineal.transfer.load;
