/** The state of a replica, which outlives its roles: records, progress, write IDs and history. */
package io.lineal.core.partition;
