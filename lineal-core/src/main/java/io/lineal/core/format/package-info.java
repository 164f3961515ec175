/** The encodings of log entries and of the changes in them. */
package io.lineal.core.format;
