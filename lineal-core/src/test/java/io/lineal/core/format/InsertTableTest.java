package io.lineal.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lineal.protocol.Key;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class InsertTableTest {
  private static final int SITE_COUNT = 3;
  private static final List<String> PREFIXES = List.of("a", "ab", "abc", "ac", "é");
  private static final InsertTable INITIAL =
      InsertTable.createInitial(0, new SequenceVector(SITE_COUNT));

  @Test
  void keyBelongsToItsLongestPrefix() {
    InsertTable table = INITIAL;
    for (String prefix : PREFIXES.reversed()) {
      table = table.withHomeSite(KeyPrefix.of(prefix), 1);
    }

    assertThat(List.of("a", "aa", "abb", "abcd", "ad", "b", "été"))
        .map(Key::of)
        .<InsertRecord>map(table::findRecord)
        .map(record -> record.prefix().toString())
        .containsExactly("a", "a", "ab", "abc", "a", "", "é");
  }

  @Test
  void tableWithoutPrefixesHasTheBytesOfRelease010() {
    ByteSink expected = new ByteSink(64).putLong(0).putByte(0);
    new SequenceVector(SITE_COUNT).write(expected);

    assertThat(encodeTable(INITIAL)).isEqualTo(expected.finish());
  }

  @Test
  void unsortedRecordsAreRefused() {
    List<InsertRecord> records =
        new ArrayList<>(INITIAL.withHomeSite(KeyPrefix.of("a"), 1).records());
    records.add(records.getLast());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeTable(encodeTable(new InsertTable(records))))
        .withMessageContaining("out of order");
  }

  /** Sites change the records that they master, and receive any earlier table of any site. */
  @Property(tries = 100, seed = "1")
  void mergeKeepsTheLaterVersionOfEachKeyInEitherOrder(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<InsertTable> tables = new ArrayList<>(Collections.nCopies(SITE_COUNT, INITIAL));
    List<byte[]> sentTables = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      int site = random.nextInt(SITE_COUNT);
      InsertTable own = changeTable(tables.get(site), site, random);
      sentTables.add(encodeTable(own));
      InsertTable received = decodeTable(sentTables.get(random.nextInt(sentTables.size())));

      InsertTable merged = own.merge(received);

      assertThat(encodeTable(received.merge(own))).isEqualTo(encodeTable(merged));
      for (String prefix : PREFIXES) {
        InsertRecord first = own.findRecord(Key.of(prefix));
        InsertRecord second = received.findRecord(Key.of(prefix));
        assertThat(merged.findRecord(Key.of(prefix)))
            .hasToString((second.version() > first.version() ? second : first).toString());
      }
      tables.set(site, merged);
    }
  }

  private static InsertTable changeTable(InsertTable table, int site, SplittableRandom random) {
    KeyPrefix prefix = KeyPrefix.of(PREFIXES.get(random.nextInt(PREFIXES.size())));
    InsertRecord record = table.findRecord(prefix);
    if (record.masterSite() != site) {
      return table;
    }
    return switch (random.nextInt(3)) {
      case 0 -> table.withHomeSite(prefix, random.nextInt(SITE_COUNT));
      case 1 -> table.withRecord(record.moveTo(random.nextInt(SITE_COUNT), random.nextLong()));
      default ->
          record.prefix().isEmpty() || table.findParent(record).masterSite() != site
              ? table
              : table.mergeIntoParent(record);
    };
  }

  private static byte[] encodeTable(InsertTable table) {
    ByteSink output = new ByteSink(64);
    table.write(output);
    return output.finish();
  }

  private static InsertTable decodeTable(byte[] bytes) {
    return InsertTable.read(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
  }
}
