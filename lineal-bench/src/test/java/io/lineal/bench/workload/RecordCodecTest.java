package io.lineal.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class RecordCodecTest {
  private static final int WRITE_ID = 77;
  private static final Workload.RecordShape SHAPE = new Workload.RecordShape(2048, 0.3, 16, 0.5);

  private final RecordCodec codec = new RecordCodec(SHAPE);
  private final int[] writeIds = new int[SHAPE.fieldCount()];

  @Property(tries = 200, seed = "1")
  void decodesWhatItEncodesOnlyForTheSameKey(
      @ForAll @LongRange(max = 1L << 39) long keyId,
      @ForAll @IntRange(min = 1, max = 16) int count) {
    int[] fields = codec.drawFields(count);
    byte[] record = createRecord(codec.encodeFields(keyId, WRITE_ID, fields));

    assertThat(codec.decodeRecord(keyId, record, record.length, writeIds)).isEqualTo(count);
    assertThat(IntStream.range(0, 16).filter(field -> writeIds[field] == WRITE_ID).toArray())
        .isEqualTo(fields);
    assertThat(codec.decodeRecord(keyId + 1, record, record.length, writeIds))
        .isEqualTo(RecordCodec.CORRUPT);
  }

  @Example
  void detectsEverySingleBitErrorAndTruncation() {
    byte[] record = createRecord(codec.encodeFields(1, WRITE_ID, codec.drawFields(16)));

    for (int index = RecordFormat.HEADER_BYTES; index < record.length; index++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] corrupt = record.clone();
        corrupt[index] ^= (byte) (1 << bit);
        assertThat(codec.decodeRecord(1, corrupt, corrupt.length, writeIds))
            .isEqualTo(RecordCodec.CORRUPT);
      }
      assertThat(codec.decodeRecord(1, Arrays.copyOf(record, index), index, writeIds))
          .isEqualTo(RecordCodec.CORRUPT);
    }
  }

  @Example
  void meanSizeMatchesTheShape() {
    int[] fields = codec.drawFields(16);

    double meanBytes =
        IntStream.range(0, 20_000)
            .mapToObj(keyId -> codec.encodeFields(keyId, WRITE_ID, fields))
            .mapToInt(encoding -> encoding.length - FieldsFormat.getValuesOffset(encoding, 0))
            .average()
            .orElseThrow();

    assertThat(meanBytes).isBetween(2028.0, 2068.0);
  }

  @Example
  void sizeIsCappedAtTheRecordLimit() {
    RecordCodec large =
        new RecordCodec(new Workload.RecordShape(Limits.MAX_RECORD_BYTES, 0, 1024, 1));

    byte[] encoding = large.encodeFields(1, WRITE_ID, large.drawFields(1024));

    FieldsFormat.validate(encoding, false);
    assertThat(encoding).hasSize(FieldsFormat.MAX_BYTES);
  }

  @Property(tries = 200, seed = "1")
  void keySpaceParsesOnlyItsOwnKeys(@ForAll @LongRange(max = (1L << 40) - 1) long keyId) {
    KeySpace keys = new KeySpace(SHAPE);
    KeySpace otherKeys = new KeySpace(new Workload.RecordShape(4096, 0.3, 16, 0.5));

    assertThat(keys.parseKeyId(keys.createKey(keyId))).isEqualTo(keyId);
    assertThat(keys.parseKeyId(otherKeys.createKey(keyId))).isEqualTo(KeySpace.FOREIGN_ID);
  }

  private static byte[] createRecord(byte[] fields) {
    byte[] record = new byte[RecordFormat.HEADER_BYTES + fields.length];
    RecordFormat.setState(record, 1, 0, true);
    System.arraycopy(fields, 0, record, RecordFormat.HEADER_BYTES, fields.length);
    return record;
  }
}
