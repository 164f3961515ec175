package io.lineal.security;

import io.lineal.security.audit.FileAuditLog;

/** What a storage node needs to authenticate itself, its peers and its clients. */
public record NodeSecurity(NodeTls tls, Authenticator authenticator, FileAuditLog auditLog) {}
