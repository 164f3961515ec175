/** The messages that the replicas of one partition exchange, and their encoding. */
package io.lineal.core.message;
