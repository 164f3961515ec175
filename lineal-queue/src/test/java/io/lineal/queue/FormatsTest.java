package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.LedgerIds;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.ByteRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

final class FormatsTest {
  @Property(seed = "1", tries = 200)
  void restoresEntries(@ForAll byte[] prefix, @ForAll @IntRange(max = 5000) int zeroCount)
      throws IOException {
    byte[] entry = Arrays.copyOf(prefix, prefix.length + zeroCount);

    byte[] stored = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(LedgerEntryCodec.encode(entry)));

    assertThat(LedgerEntryCodec.decode(stored)).isEqualTo(entry);
    assertThat(stored.length).isLessThanOrEqualTo(prefix.length + 60);
    assertThatThrownBy(() -> LedgerEntryCodec.decode(Arrays.copyOf(stored, stored.length - 1)))
        .isInstanceOf(IOException.class);
  }

  @Property(seed = "1", tries = 50)
  void restoresPackedEntries(@ForAll byte[] fields) throws IOException {
    byte[] record = Arrays.copyOf(fields, RecordFormat.HEADER_BYTES + fields.length);
    List<ChangeRun> runs =
        List.of(ChangeRun.of(Change.createCopy(Key.of("user"), record, List.of()).bytes()).pack());
    LogEntry entry =
        LogEntry.create(
            1,
            2,
            3,
            4,
            5,
            new SequenceVector(),
            Membership.createInitial(0, SiteSet.ofFirst(1)),
            runs);

    byte[] stored = LedgerEntryCodec.encodePacked(entry.bytes().length, entry.pack(runs)).array();

    assertThat(LedgerEntryCodec.decode(stored)).isEqualTo(entry.bytes());
    assertThatThrownBy(() -> LedgerEntryCodec.decode(Arrays.copyOf(stored, stored.length - 1)))
        .isInstanceOf(IOException.class);
  }

  @Property(seed = "2", tries = 200)
  void mapsEveryRetainedPositionToItsEntry(
      @ForAll @Size(min = 1, max = 10) List<@IntRange(max = 3) Integer> entryCounts,
      @ForAll @IntRange(max = 30) int trimmedCount)
      throws IOException {
    LedgerChain chain = LedgerChain.EMPTY.withNextEpoch(0, 7, Ensemble.NONE, 0);
    List<EntryAddress> expected = new ArrayList<>();
    for (int entryCount : entryCounts) {
      for (int entryId = 0; entryId < entryCount; entryId++) {
        expected.add(new EntryAddress(LedgerIds.of(5, chain.getEpoch()), entryId));
      }
      chain = chain.withNextEpoch(entryCount, 7, Ensemble.NONE, 0);
    }
    int firstPosition = 1 + Math.min(trimmedCount, expected.size());

    chain = LedgerChain.decode(chain.withFirstPosition(firstPosition).encode());

    assertThat(chain.getEpoch()).isEqualTo(entryCounts.size() + 1);
    assertThat(chain.ledgers().getLast().startPosition()).isEqualTo(expected.size() + 1);
    for (int position = firstPosition; position <= expected.size(); position++) {
      assertThat(chain.getAddress(5, position)).isEqualTo(expected.get(position - 1));
    }
  }

  @Property(seed = "3", tries = 100)
  void restoresSiteRecordsOfItsOwnVersionOnly(
      @ForAll String name,
      @ForAll List<String> sites,
      @ForAll long number,
      @ForAll @ByteRange(min = 3) byte otherVersion)
      throws IOException {
    SiteRecord record =
        new SiteRecord(new ClusterIdentity(name, sites, "a", 4), new UUID(number, ~number));
    byte[] stored = record.encode(FormatLevel.PREVIOUS);

    assertThat(SiteRecord.decode(stored)).isEqualTo(record);
    assertThat(SiteRecord.isMarked(stored)).isFalse();
    stored[0] = 2;
    assertThat(SiteRecord.isMarked(stored)).isTrue();
    assertThat(SiteRecord.decode(stored)).isEqualTo(record);
    stored[0] = otherVersion;
    assertThatThrownBy(() -> SiteRecord.decode(stored)).hasMessageContaining("format version");
  }
}
