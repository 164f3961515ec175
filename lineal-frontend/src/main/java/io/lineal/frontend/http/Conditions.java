package io.lineal.frontend.http;

import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code If-Match} and {@code If-None-Match} headers: a version, {@link #ANY} or absent. */
record Conditions(@Nullable Long ifMatch, @Nullable Long ifNoneMatch) {
  private static final long ANY = -1;

  // A shell removes the quotes unless they are escaped, so a bare version is accepted as well.
  private static final Pattern ENTITY_TAG = Pattern.compile("(\"?)([0-9]{1,18})\\1");

  static Conditions parse(HttpHeaders headers) {
    return new Conditions(parseHeader(headers, "If-Match"), parseHeader(headers, "If-None-Match"));
  }

  private static @Nullable Long parseHeader(HttpHeaders headers, String name) {
    if (!headers.contains(name)) {
      return null;
    }
    String text = String.join(", ", headers.getAll(name));
    if (text.equals("*")) {
      return ANY;
    }
    Matcher tag = ENTITY_TAG.matcher(text);
    if (!tag.matches()) {
      throw createProblem("%s is '%s'; expected * or one quoted version".formatted(name, text));
    }
    return Long.valueOf(tag.group(2));
  }

  Write applyTo(Write write) {
    if (ifNoneMatch != null) {
      if (ifMatch != null || ifNoneMatch != ANY) {
        throw createProblem("a write takes either If-Match or If-None-Match: *");
      }
      return write.ifAbsent();
    }
    if (ifMatch == null) {
      return write;
    }
    return ifMatch == ANY ? write.ifPresent() : write.ifVersion(ifMatch);
  }

  boolean isFailedBy(VersionedRecord presentRecord) {
    return ifMatch != null && !matchesTag(ifMatch, presentRecord);
  }

  boolean isNotModified(VersionedRecord presentRecord) {
    return ifNoneMatch != null && matchesTag(ifNoneMatch, presentRecord);
  }

  private static boolean matchesTag(long tag, VersionedRecord record) {
    return tag == ANY || tag == record.getVersion();
  }

  private static Problem createProblem(String detail) {
    return Problem.ofBadRequest("invalid_condition", detail);
  }
}
