/** How aliases are stored in ordinary records, and looked up. See docs/protocol.md, rules I. */
package io.lineal.protocol.alias;
