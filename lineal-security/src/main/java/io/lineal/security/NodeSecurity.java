package io.lineal.security;

/** What a storage node needs to authenticate itself, its peers and its clients. */
public record NodeSecurity(NodeTls tls, Authenticator authenticator) {}
