/** The threads that send requests on schedule, and classify and time the answers. */
package io.lineal.bench.generator;
