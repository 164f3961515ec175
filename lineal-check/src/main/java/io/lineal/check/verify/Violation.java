package io.lineal.check.verify;

import io.lineal.check.history.Call;
import java.util.List;
import java.util.stream.Stream;

/**
 * A broken promise.
 *
 * @param property its label in docs/guarantees.md
 * @param calls the calls that show it
 */
public record Violation(String property, String description, List<String> calls) {
  static Violation of(String property, String description, Call... calls) {
    return new Violation(property, description, Stream.of(calls).map(Call::toString).toList());
  }
}
