package io.lineal.admin;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Creates scripted implementations of the client's interfaces. */
final class Proxies {
  private Proxies() {}

  static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
