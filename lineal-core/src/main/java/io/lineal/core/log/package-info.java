/** A leader's use of its partition log: appending, searching and feeding standbys. */
package io.lineal.core.log;
