package io.lineal.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.client.LinealClient;
import io.lineal.client.Session;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** A command that makes one write, with the conditions and options that all writes have. */
abstract class WriteCommand extends KeyCommand {
  record Report(
      String key,
      long version,
      String masterSite,
      boolean changed,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long value,
      String session) {}

  record Field(String name, byte[] value) {}

  @Option(
      names = "--if-version",
      paramLabel = "VERSION",
      description = "Write only if the record is at this version.")
  private @Nullable Long expectedVersion;

  @Option(names = "--if-absent", description = "Write only if the record is absent.")
  private boolean ifAbsent;

  @Option(names = "--if-present", description = "Write only if the record is present.")
  private boolean ifPresent;

  @Option(
      names = "--sites",
      paramLabel = "COUNT",
      description =
          "Wait until this many sites have committed the write. Default: 1 or the operator's"
              + " default.")
  private @Nullable Integer siteCount;

  abstract Write createWrite(List<String> siteNames);

  @Override
  final int runInSession(LinealClient client, Session session, Key key) throws IOException {
    Write write = addCondition(createWrite(client.getSiteNames()));
    WriteResult result =
        session.write(key, siteCount == null ? write : write.withSiteCount(siteCount));
    String masterSite = client.getSiteName(result.masterSite());
    printResult(
        new Report(
            keyText,
            result.version(),
            masterSite,
            result.changed(),
            write.isIncrement() ? result.value() : null,
            session.getToken().encode()),
        List.of(
            EncodingOption.formatHeading(keyText, result.version(), masterSite)
                + (write.isIncrement() ? "  value " + result.value() : "")
                + (result.changed() ? "" : "  unchanged")));
    return ExitCode.OK;
  }

  final Field parseAssignment(String assignment) {
    int separator = assignment.indexOf('=');
    if (separator < 0) {
      throw new IllegalArgumentException("A field has no '='; expected NAME=VALUE");
    }
    return new Field(
        assignment.substring(0, separator),
        encoding.decodeArgument(assignment.substring(separator + 1), "VALUE"));
  }

  private Write addCondition(Write write) {
    if (Stream.of(expectedVersion != null, ifAbsent, ifPresent).filter(given -> given).count()
        > 1) {
      throw new IllegalArgumentException(
          "Specify at most one of --if-version, --if-absent and --if-present");
    }
    if (expectedVersion != null) {
      return write.ifVersion(expectedVersion);
    }
    if (ifAbsent) {
      return write.ifAbsent();
    }
    return ifPresent ? write.ifPresent() : write;
  }
}
