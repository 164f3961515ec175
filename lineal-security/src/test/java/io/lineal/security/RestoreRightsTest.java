package io.lineal.security;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoreRightsTest {
  @ParameterizedTest
  @ValueSource(longs = {WriteRequest.IF_RESTORING, WriteRequest.IF_RESTORING_CHANGES})
  void writeOfARestoreNeedsAllRightsAndNoRestriction(long condition) {
    WriteRequest write =
        new WriteRequest(
            0,
            Key.of("user"),
            0,
            0,
            Operation.UPDATE,
            new FieldsBuilder().build(),
            condition,
            1,
            WriteRequest.AUTOMATIC_MASTER);
    Set<Right> allRights = EnumSet.allOf(Right.class);

    assertThatThrownBy(() -> createPolicy(Set.of(Right.WRITE), List.of()).checkWrite(write))
        .isInstanceOf(AuthorizationException.class)
        .hasMessageContaining("lacks the admin right");
    assertThatThrownBy(() -> createPolicy(allRights, List.of("password")).checkWrite(write))
        .hasMessageContaining("cannot restore");
    assertThatCode(() -> createPolicy(allRights, List.of()).checkWrite(write))
        .doesNotThrowAnyException();
  }

  private static AccessPolicy createPolicy(Set<Right> rights, List<String> excludedFields) {
    return new RecordingAuditLog()
        .createPolicy(rights, List.of(), List.of(), excludedFields, false);
  }
}
