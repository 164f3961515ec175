package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.Aliases;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class AccessPolicyTest {
  private static final Set<Right> ALL_RIGHTS = Set.of(Right.READ, Right.WRITE, Right.ADMIN);

  private final RecordingAuditLog log = new RecordingAuditLog();

  @Test
  void identityWithExcludedFieldsCannotRemoveAnExpiryTime() {
    AccessPolicy policy = createPolicy(ALL_RIGHTS, List.of("secret"));
    WriteRequest write =
        createUpdate(
            "user:1",
            WriteRequest.UNCONDITIONAL,
            WriteRequest.AUTOMATIC_MASTER,
            ExpiryChange.NEVER);

    assertThatThrownBy(() -> policy.checkWrite(write)).isInstanceOf(AuthorizationException.class);
  }

  @Test
  void identityWithExcludedFieldsCannotMakeAWriteDependOnThem() {
    AccessPolicy policy = createPolicy(ALL_RIGHTS, List.of("secret"));

    assertThatThrownBy(
            () ->
                policy.checkWrite(
                    createWrite(Operation.UPDATE_OR_DELETE, WriteRequest.UNCONDITIONAL)))
        .isInstanceOf(AuthorizationException.class);
    assertThatThrownBy(
            () ->
                policy.checkWrite(createWrite(Operation.INCREMENT, WriteRequest.IF_NO_OTHER_FIELD)))
        .isInstanceOf(AuthorizationException.class);
  }

  private static WriteRequest createWrite(Operation operation, long condition) {
    byte[] fields = new FieldsBuilder().build();
    return new WriteRequest(
        0,
        Key.of("user:1"),
        0,
        0,
        operation,
        fields,
        condition,
        1,
        WriteRequest.AUTOMATIC_MASTER,
        ExpiryChange.DEFAULT);
  }

  @Test
  void changeOfTheMasterIsAuditedWhicheverCheckRefusesIt() {
    assertDenied(() -> changeMaster(createPolicy(ALL_RIGHTS, List.of()), "other:1"));
    assertDenied(() -> changeMaster(createPolicy(Set.of(Right.ADMIN), List.of()), "user:1"));
    assertDenied(() -> changeMaster(createPolicy(Set.of(Right.WRITE), List.of()), "user:1"));

    assertThat(log.listEvents())
        .containsExactly(
            "DENIED update service other:1 key_prefix",
            "DENIED update service user:1 no_write_right",
            "DENIED write_with_master service user:1 no_admin_right");
  }

  @Test
  void allowedChangeOfTheMasterHidesNoRefusedOne() {
    AccessPolicy policy = createPolicy(ALL_RIGHTS, List.of());
    changeMaster(policy, "user:1");
    assertDenied(() -> changeMaster(policy, "other:1"));

    assertThat(log.listEvents())
        .containsExactly(
            "BULK write_with_master service user:1", "DENIED update service other:1 key_prefix");
  }

  @Test
  void backupWithoutTheReadRightIsAudited() {
    assertDenied(createPolicy(Set.of(Right.ADMIN), List.of())::checkBackup);

    assertThat(log.listEvents()).containsExactly("DENIED backup service no_read_right");
  }

  @Test
  void allowsExactlyTheListedFields() {
    Random random = new Random(1);
    List<String> alphabet = List.of("a", "b", "é", "prefix__");
    for (int round = 0; round < 200; round++) {
      List<String> names =
          Stream.generate(
                  () ->
                      random
                          .ints(1 + random.nextInt(3), 0, alphabet.size())
                          .mapToObj(alphabet::get)
                          .collect(joining()))
              .distinct()
              .limit(12)
              .toList();
      List<String> allowed = names.subList(0, 1 + random.nextInt(names.size() - 1));
      AccessPolicy policy = log.createPolicy(ALL_RIGHTS, List.of(), allowed, List.of(), false);

      byte[] record = createRecord(names);
      assertThat(policy.removeHiddenFields(record, record.length)).isEqualTo(createRecord(allowed));
      policy.checkWrite(createUpdate(allowed));
      assertDenied(() -> policy.checkWrite(createUpdate(List.of(names.getLast()))));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLACE", "DELETE", "UPDATE_OR_DELETE"})
  void identityWithAllowedFieldsCannotEraseTheOthers(Operation operation) {
    AccessPolicy policy = log.createPolicy(ALL_RIGHTS, List.of(), List.of("a"), List.of(), false);

    assertDenied(() -> policy.checkWrite(createWrite(operation, WriteRequest.UNCONDITIONAL)));
    assertDenied(() -> policy.checkWrite(createWrite(operation, /* condition= */ 7)));
    assertDenied(policy::checkBackup);
    assertDenied(policy::checkDigests);
    assertDenied(policy::checkRestore);
  }

  @Test
  void auditedIdentityLogsOnlyTheRecordsThatItReceives() {
    AccessPolicy policy =
        log.createPolicy(ALL_RIGHTS, List.of("user:"), List.of(), List.of(), true);
    byte[] record = createRecord(List.of("a"));
    ScanPage page =
        new ScanPage(
            List.of(
                new ScanPage.Entry(Key.of("other:1"), record),
                new ScanPage.Entry(Key.of("user:2"), record)),
            null);

    policy.checkWrite(createUpdate(List.of("a")));
    policy.checkScan();
    var _ = policy.filterScan(page);

    assertThat(log.listEvents())
        .containsExactly(
            "ACCESS update service user:1",
            "BULK scan service",
            "BULK scan service records=1",
            "ACCESS scan service user:2");
  }

  @Test
  void recordCountOmitsTheEntriesOfAliases() {
    AccessPolicy policy = log.createPolicy(ALL_RIGHTS, List.of(), List.of(), List.of(), false);

    policy.logScan(
        List.of(Aliases.MARKER_KEY, Key.of("user:1"), Aliases.createEntryKey("email:ada")),
        key -> key);

    assertThat(log.listEvents()).containsExactly("BULK scan service records=1");
  }

  private static void assertDenied(ThrowingCallable request) {
    assertThatThrownBy(request).isInstanceOf(AuthorizationException.class);
  }

  private static byte[] createFields(List<String> names) {
    FieldsBuilder fields = new FieldsBuilder();
    names.forEach(name -> fields.set(name.getBytes(UTF_8), name.getBytes(UTF_8)));
    return fields.build();
  }

  private static byte[] createRecord(List<String> names) {
    byte[] fields = createFields(names);
    byte[] record = new byte[RecordFormat.HEADER_BYTES + fields.length];
    RecordFormat.setState(record, 1, 0, /* present= */ true);
    System.arraycopy(fields, 0, record, RecordFormat.HEADER_BYTES, fields.length);
    return record;
  }

  private static WriteRequest createUpdate(List<String> names) {
    return new WriteRequest(
        0,
        Key.of("user:1"),
        0,
        0,
        Operation.UPDATE,
        createFields(names),
        WriteRequest.UNCONDITIONAL,
        1,
        WriteRequest.AUTOMATIC_MASTER);
  }

  private static void changeMaster(AccessPolicy policy, String key) {
    policy.checkWrite(createUpdate(key, WriteRequest.UNCONDITIONAL, 1, ExpiryChange.DEFAULT));
  }

  private AccessPolicy createPolicy(Set<Right> rights, List<String> excludedFields) {
    return log.createPolicy(rights, List.of("user:"), List.of(), excludedFields, false);
  }

  private static WriteRequest createUpdate(
      String key, long condition, int masterSite, ExpiryChange expiry) {
    byte[] fields = new FieldsBuilder().build();
    return new WriteRequest(
        0, Key.of(key), 0, 0, Operation.UPDATE, fields, condition, 1, masterSite, expiry);
  }
}
