package io.lineal.check.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.verify.AliasCheck.Interval;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The record "a" adds the alias "x" from 10 to 20, and drops it from 50 to 60. */
class AliasCheckTest {
  private final AliasCheck check = new AliasCheck();

  AliasCheckTest() {
    check.addWrite("a", Set.of("x"), new Interval(10, 20));
    check.addWrite("a", Set.of("x", "y"), new Interval(30, 40));
    check.addWrite("a", Set.of("y"), new Interval(50, 60));
  }

  @Test
  void acceptsCallsThatOverlapAChange() {
    check.addWrite("b", Set.of("x"), new Interval(45, 55));
    check.addLookup("x", "a", new Interval(5, 12));
    check.addLookup("x", null, new Interval(15, 25));
    check.addTakenAlias("x", "c", new Interval(11, 12));

    assertThat(check.findViolations(100)).isEmpty();
  }

  @Test
  void findsTwoRecordsWithOneAlias() {
    check.addWrite("b", Set.of("x"), new Interval(5, 35));

    assertThat(check.findViolations(100)).hasSize(1);
    assertThat(check.findViolations(30)).isEmpty();
  }

  @Test
  void findsEachKindOfWrongResult() {
    check.addLookup("x", null, new Interval(25, 45));
    check.addLookup("x", "a", new Interval(61, 70));
    check.addLookup("x", "b", new Interval(25, 45));
    check.addTakenAlias("x", "b", new Interval(61, 70));
    check.addTakenAlias("x", "a", new Interval(25, 45));

    assertThat(check.findViolations(100)).hasSize(5);
  }
}
