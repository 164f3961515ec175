/**
 * Writes that change aliases, built from reads and conditional writes of ordinary records. It uses
 * no replica directly, and runs on any node. See docs/protocol.md, rules I.
 */
package io.lineal.alias;
