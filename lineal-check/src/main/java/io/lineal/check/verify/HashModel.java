package io.lineal.check.verify;

import io.lineal.check.history.HashCall;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A Redis hash, as the sequential specification of the hash commands. */
record HashModel(NavigableMap<String, String> fields) {
  static final HashModel EMPTY = new HashModel(Collections.emptyNavigableMap());

  /** Returns the hash after the command {@code words}. */
  HashModel applyCommand(List<String> words) {
    NavigableMap<String, String> next = new TreeMap<>(fields);
    List<String> arguments = words.subList(2, words.size());
    switch (words.getFirst()) {
      case "HSET", "HMSET" -> {
        for (int index = 0; index < arguments.size(); index += 2) {
          next.put(arguments.get(index), arguments.get(index + 1));
        }
      }
      case "HSETNX" -> next.putIfAbsent(arguments.get(0), arguments.get(1));
      case "HINCRBY" -> next.merge(arguments.get(0), arguments.get(1), HashModel::addNumbers);
      case "HDEL" -> arguments.forEach(next::remove);
      case "DEL" -> next.clear();
      default -> {}
    }
    return new HashModel(next);
  }

  /** Returns true if this hash can give the reply of {@code call}. */
  boolean allowsReply(HashCall call) {
    // DEL also counts a record whose last field an unfinished HDEL has removed.
    return (call.words().getFirst().equals("DEL") && fields.isEmpty())
        || computeReply(call.words()).toString().equals(call.reply());
  }

  private Object computeReply(List<String> words) {
    List<String> arguments = words.subList(2, words.size());
    return switch (words.getFirst()) {
      case "HSET", "HSETNX", "HDEL" -> Math.abs(applyCommand(words).fields.size() - fields.size());
      case "HMSET" -> "OK";
      case "HINCRBY" -> applyCommand(words).getValue(arguments.getFirst());
      case "DEL", "EXISTS" -> fields.isEmpty() ? 0 : 1;
      case "HGET" -> getValue(arguments.getFirst());
      case "HMGET" -> arguments.stream().map(this::getValue).toList();
      case "HEXISTS" -> fields.containsKey(arguments.getFirst()) ? 1 : 0;
      case "HLEN" -> fields.size();
      case "HKEYS" -> List.copyOf(fields.keySet());
      case "HVALS" -> List.copyOf(fields.values());
      case "HGETALL" ->
          fields.entrySet().stream()
              .flatMap(field -> Stream.of(field.getKey(), field.getValue()))
              .toList();
      default -> throw new IllegalArgumentException("unknown hash command " + words);
    };
  }

  private String getValue(String name) {
    return fields.getOrDefault(name, HashCall.NIL);
  }

  private static String addNumbers(String first, String second) {
    return Long.toString(Long.parseLong(first) + Long.parseLong(second));
  }
}
