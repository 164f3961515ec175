/** A node's audit log. docs/audit-log.md describes its files. */
package io.lineal.security.audit;
