/** A leader's membership, and the procedures that change it: joining, drain and rebuild. */
package io.lineal.core.membership;
