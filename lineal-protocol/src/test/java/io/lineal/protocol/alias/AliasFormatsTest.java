package io.lineal.protocol.alias;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class AliasFormatsTest {
  @Provide
  Arbitrary<List<String>> aliases() {
    return Arbitraries.strings()
        .withChars("+- 1aé\u2028")
        .ofMinLength(1)
        .ofMaxLength(4)
        .list()
        .uniqueElements()
        .ofMaxSize(Aliases.MAX_COUNT);
  }

  /** The first three sort before the reserved fields. */
  @Provide
  Arbitrary<List<String>> names() {
    return Arbitraries.of("", "\0", "\0lineal:alias", "\0lineal:b", "a").list().uniqueElements();
  }

  @Property(seed = "1", tries = 300)
  void changeTravelsAmongOtherFields(
      @ForAll("aliases") List<String> aliases, @ForAll("names") List<String> names) {
    int middle = aliases.size() / 2;
    AliasChange change =
        new AliasChange(aliases.subList(0, middle), aliases.subList(middle, aliases.size()));
    byte[] plain = createFields(names).build();

    byte[] fields = change.addTo(plain);

    FieldsFormat.validate(fields, /* allowRemovals= */ false);
    assertThat(AliasChange.isIn(plain)).isFalse();
    assertThat(AliasChange.parse(fields)).isEqualTo(change);
    assertThat(ReservedField.ALIAS_CHANGE.copyOtherFields(fields, 0).build()).isEqualTo(plain);
  }

  @Property(seed = "1", tries = 300)
  void recordKeepsItsList(
      @ForAll("aliases") List<String> aliases,
      @ForAll("names") List<String> names,
      @ForAll long randomBits) {
    long revision = WriteRequest.createRevision(randomBits);
    byte[] fields = Aliases.setList(createFields(names), revision, aliases).build();
    byte[] record = RecordFormat.withExpiry(RecordFormat.createPresent(fields, 0), 7);

    byte[] selection = Aliases.selectAliases(record, alias -> alias.contains("a"));

    assertThat(Aliases.listAliases(record)).isEqualTo(aliases);
    assertThat(Aliases.listAliases(selection))
        .isEqualTo(aliases.stream().filter(alias -> alias.contains("a")).toList());
    assertThat(Aliases.getBase(selection)).isEqualTo(revision);
    assertThat(Aliases.countUserFields(selection)).isEqualTo(names.size());
    assertThat(RecordFormat.getExpiryMillis(selection, 0)).isEqualTo(7);
  }

  @Property(seed = "1", tries = 300)
  void findsOnlyWholeAliases(
      @ForAll("aliases") List<String> aliases,
      @ForAll("aliases") List<String> otherAliases,
      @ForAll("names") List<String> names) {
    byte[] fields = Aliases.setList(createFields(names), 11, aliases).build();
    byte[] record = RecordFormat.createPresent(fields, 0);

    for (List<String> candidates : List.of(aliases, otherAliases, List.of("1", "11", "value"))) {
      for (String alias : candidates) {
        assertThat(Aliases.listsAlias(record, Aliases.createEntryKey(alias)))
            .isEqualTo(aliases.contains(alias));
      }
    }
  }

  @Property(seed = "1", tries = 300)
  void entryKeepsAnyKey(
      @ForAll @Size(min = 1, max = 20) byte[] key,
      @ForAll long base,
      @ForAll @Size(max = 4) List<Long> claimIds) {
    AliasEntry entry =
        new AliasEntry(
            Key.wrap(key), base, claimIds.stream().map(id -> new AliasEntry.Claim(id, 5)).toList());

    assertThat(AliasEntry.parse(RecordFormat.createPresent(entry.encodeFields(), 0)))
        .isEqualTo(entry);
  }

  /** A replica evaluates the list, so not even a forged one may throw. */
  @Test
  void forgedFieldsAreIgnored() {
    for (String text : List.of("", "x", "1\n", "1 2", "1 2\nkey", "x y\nkey")) {
      FieldsBuilder fields = new FieldsBuilder();
      ReservedField.ALIAS_ENTRY.setLines(fields, List.of(text));
      ReservedField.ALIASES.setLines(fields, List.of("x" + text));
      byte[] record = RecordFormat.createPresent(fields.build(), 0);

      assertThat(AliasEntry.parse(record)).isNull();
      assertThat(Aliases.getBase(record)).isZero();
    }
  }

  @Test
  void invalidAliasesAreRefused() {
    for (String alias : List.of("", "a\nb", "\uD800", "\uFFFD", "é".repeat(257))) {
      assertThatIllegalArgumentException().isThrownBy(() -> Aliases.checkAlias(alias));
    }
  }

  private static FieldsBuilder createFields(List<String> names) {
    FieldsBuilder fields = new FieldsBuilder();
    names.forEach(name -> fields.set(name.getBytes(UTF_8), "value".getBytes(UTF_8)));
    return fields;
  }
}
