package io.lineal.protocol;

/**
 * Asks a partition's leader for the next {@link ChangePage}.
 *
 * @param position that of the previous page, or empty to start a feed
 * @param withSnapshot true if a feed that starts delivers the existing records too
 * @param forBackup true to require the admin right, and access to every field
 */
public record PullRequest(
    int partition, byte[] position, boolean withSnapshot, boolean forBackup) {}
