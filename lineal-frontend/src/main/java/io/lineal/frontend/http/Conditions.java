package io.lineal.frontend.http;

import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code If-Match} and {@code If-None-Match} headers (RFC 9110, 13.1). Each is null if absent,
 * or else lists the versions that it matches, or {@link #ANY}.
 */
record Conditions(@Nullable List<Long> ifMatch, @Nullable List<Long> ifNoneMatch) {
  private static final List<Long> ANY = List.of(-1L);

  // A shell removes the quotes unless they are escaped, so a bare version is accepted as well.
  private static final Pattern ENTITY_TAG =
      Pattern.compile(
          "[ \\t,]*+(?<weak>W/)?(?:\"(?<quoted>[^\"]*+)\"|(?<bare>[0-9]++))[ \\t]*+(?:,[ \\t,]*+|$)");

  private static final Pattern VERSION = Pattern.compile("[0-9]{1,18}");

  private static final Conditions NONE = new Conditions(null, null);

  static Conditions parse(HttpHeaders headers) {
    if (!headers.contains(HttpHeaderNames.IF_MATCH)
        && !headers.contains(HttpHeaderNames.IF_NONE_MATCH)) {
      return NONE;
    }
    return new Conditions(
        parseHeader(headers, "If-Match", /* matchesWeakTags= */ false),
        parseHeader(headers, "If-None-Match", /* matchesWeakTags= */ true));
  }

  /** A tag that is not a version, such as one that a proxy has changed, matches nothing. */
  private static @Nullable List<Long> parseHeader(
      HttpHeaders headers, String name, boolean matchesWeakTags) {
    if (!headers.contains(name)) {
      return null;
    }
    String text = String.join(", ", headers.getAll(name));
    if (text.equals("*")) {
      return ANY;
    }
    List<Long> versions = new ArrayList<>();
    Matcher tag = ENTITY_TAG.matcher(text);
    do {
      if (!tag.lookingAt()) {
        throw createProblem("%s is '%s'; expected * or quoted versions".formatted(name, text));
      }
      String value = tag.group(tag.group("bare") == null ? "quoted" : "bare");
      if (VERSION.matcher(value).matches() && (matchesWeakTags || tag.group("weak") == null)) {
        versions.add(Long.valueOf(value));
      }
      tag.region(tag.end(), text.length());
    } while (tag.regionStart() < text.length());
    return versions;
  }

  /** The master evaluates one condition, so a write cannot have a list. */
  Write applyTo(Write write) {
    if (ifNoneMatch != null) {
      if (ifMatch != null || !ifNoneMatch.equals(ANY)) {
        throw createProblem("a write takes either If-Match or If-None-Match: *");
      }
      return write.ifAbsent();
    }
    if (ifMatch == null) {
      return write;
    }
    if (ifMatch.size() != 1) {
      throw createProblem("If-Match of a write must be * or one quoted version, without W/");
    }
    return ifMatch.equals(ANY) ? write.ifPresent() : write.ifVersion(ifMatch.getFirst());
  }

  boolean isFailedBy(VersionedRecord presentRecord) {
    return ifMatch != null && !matchesRecord(ifMatch, presentRecord);
  }

  boolean isNotModified(VersionedRecord presentRecord) {
    return ifNoneMatch != null && matchesRecord(ifNoneMatch, presentRecord);
  }

  private static boolean matchesRecord(List<Long> versions, VersionedRecord record) {
    return versions.equals(ANY) || versions.contains(record.getVersion());
  }

  private static Problem createProblem(String detail) {
    return Problem.ofBadRequest("invalid_condition", detail);
  }
}
