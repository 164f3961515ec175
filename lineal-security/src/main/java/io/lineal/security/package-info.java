/** Certificates, service identities and their rights. docs/security.md describes the model. */
package io.lineal.security;
