/**
 * Checks a recorded history. A label such as P22 names a property in docs/guarantees.md, and one
 * such as F8 a rule in docs/protocol.md. Each {@link io.lineal.check.verify.Violation} carries one.
 */
package io.lineal.check.verify;
