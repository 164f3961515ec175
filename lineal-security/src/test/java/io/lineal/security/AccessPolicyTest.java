package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.config.ConsistencyRules;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

final class AccessPolicyTest {
  private static final Set<Right> ALL_RIGHTS = Set.of(Right.READ, Right.WRITE, Right.ADMIN);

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
    assertThat(auditRefusal(() -> changeMaster(createPolicy(ALL_RIGHTS, List.of()), "other:1")))
        .contains("master_site=1 allowed=false");
    assertThat(
            auditRefusal(
                () -> changeMaster(createPolicy(Set.of(Right.ADMIN), List.of()), "user:1")))
        .contains("master_site=1 allowed=false");
  }

  @Test
  void allowedChangeOfTheMasterHidesNoRefusedOne() {
    AccessPolicy policy = createPolicy(ALL_RIGHTS, List.of());
    changeMaster(policy, "user:1");

    assertThat(auditRefusal(() -> changeMaster(policy, "other:1"))).contains("allowed=false");
  }

  @Test
  void backupWithoutTheReadRightIsAudited() {
    AccessPolicy policy =
        new AccessPolicy(
            "tool", Set.of(Right.ADMIN), List.of(), List.of(), false, ConsistencyRules.INHERITED);

    assertThat(auditRefusal(policy::checkBackup)).contains("operation=BACKUP allowed=false");
  }

  private static String auditRefusal(ThrowingCallable request) {
    PrintStream original = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, /* autoFlush= */ true, UTF_8));
    try {
      assertThatThrownBy(request).isInstanceOf(AuthorizationException.class);
    } finally {
      System.setErr(original);
    }
    return log.toString(UTF_8);
  }

  private static void changeMaster(AccessPolicy policy, String key) {
    policy.checkWrite(createUpdate(key, WriteRequest.UNCONDITIONAL, 1, ExpiryChange.DEFAULT));
  }

  private static AccessPolicy createPolicy(Set<Right> rights, List<String> excludedFields) {
    return new AccessPolicy(
        "service", rights, List.of("user:"), excludedFields, false, ConsistencyRules.INHERITED);
  }

  private static WriteRequest createUpdate(
      String key, long condition, int masterSite, ExpiryChange expiry) {
    byte[] fields = new FieldsBuilder().build();
    return new WriteRequest(
        0, Key.of(key), 0, 0, Operation.UPDATE, fields, condition, 1, masterSite, expiry);
  }
}
