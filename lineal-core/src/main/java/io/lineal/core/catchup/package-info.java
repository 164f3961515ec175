/**
 * Checkpoint copies, from another site (S1 to S3) or from this site's leader (B7).
 *
 * <p>A copy needs no snapshot. The receiver picks a target vector that the source has reached, then
 * reads every record that its own cursor does not cover. Each is at least as new as the target
 * requires, and one that is newer is a record copy (S6). Sources therefore keep no state: any page
 * can be repeated, at any source that has reached the target.
 */
package io.lineal.core.catchup;
