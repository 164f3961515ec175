package io.lineal.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IntrusiveListTest {
  private static final class Element extends IntrusiveList.Node<Element> {}

  @Test
  void behavesLikeALinkedHashSet() {
    List<Element> elements = Stream.generate(Element::new).limit(5).toList();
    IntrusiveList<Element> list = new IntrusiveList<>();
    Set<Element> expected = new LinkedHashSet<>();
    Random random = new Random(1);
    for (int step = 0; step < 2000; step++) {
      Element element = elements.get(random.nextInt(elements.size()));
      if (random.nextBoolean()) {
        expected.remove(element);
        list.remove(element);
      } else if (expected.add(element)) {
        list.add(element);
      }
      assertThat(list.toList()).containsExactlyElementsOf(expected);
    }
  }
}
