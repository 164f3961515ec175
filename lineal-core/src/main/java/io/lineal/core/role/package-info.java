/**
 * The roles of a replica (F1 to F4).
 *
 * <pre>
 * Standby  --silence, disconnect or handover; the log opens-->  Recovery
 * Recovery --the log is replayed-->                             Leader
 * Recovery --a read fails-->                                    Standby
 * Leader   --an append fails, a later epoch, or handover-->     Standby
 * Standby  --the log is trimmed, and a rebuild is started-->    TrimmedLogRecovery, then Standby
 * </pre>
 */
package io.lineal.core.role;
