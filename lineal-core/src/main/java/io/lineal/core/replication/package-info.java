/** Replication between the leaders of one partition at different sites (X1 to X6, S1, S4, S5). */
package io.lineal.core.replication;
