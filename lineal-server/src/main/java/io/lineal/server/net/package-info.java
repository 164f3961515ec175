/** Event loops and framed connections, shared by client and peer traffic. */
package io.lineal.server.net;
