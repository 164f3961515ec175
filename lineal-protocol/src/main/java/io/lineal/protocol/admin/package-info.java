/** The admin commands of docs/wire-protocol.md, and their encoding as words. */
package io.lineal.protocol.admin;
