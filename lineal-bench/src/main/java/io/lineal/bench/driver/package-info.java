/** The store under test, behind an interface that other stores can implement too. */
package io.lineal.bench.driver;
