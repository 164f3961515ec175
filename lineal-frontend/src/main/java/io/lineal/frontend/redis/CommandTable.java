package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.protocol.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The supported commands, and {@code COMMAND}, from which clients learn how to route them. */
final class CommandTable {
  /** Runs a command. It may throw, or fail with, whatever {@link Errors#toReply} accepts. */
  @FunctionalInterface
  interface Action {
    CompletableFuture<Reply> run(Invocation call);
  }

  /** Which arguments are keys, with the index of the last as {@code COMMAND} reports it. */
  enum Keys {
    NONE(0),
    FIRST(1),
    ALL(-1);

    private final int lastIndex;

    Keys(int lastIndex) {
      this.lastIndex = lastIndex;
    }

    List<Key> extract(List<byte[]> words) {
      return switch (this) {
        case NONE -> List.of();
        case FIRST -> List.of(Key.wrap(words.get(1)));
        case ALL -> words.stream().skip(1).map(Key::wrap).toList();
      };
    }
  }

  /**
   * One command.
   *
   * @param arity the word count, name included; if negative, the negated minimum
   */
  record Command(String name, int arity, boolean write, Keys keys, Action action) {
    boolean acceptsWordCount(int wordCount) {
      return arity < 0 ? wordCount >= -arity : wordCount == arity;
    }

    private Reply createDescription() {
      int firstKeyIndex = keys == Keys.NONE ? 0 : 1;
      Reply empty = Reply.array();
      return Reply.array(
          Reply.bulk(name.toLowerCase(Locale.ROOT)),
          Reply.integer(arity),
          Reply.array(Reply.status(write ? "write" : "readonly")),
          Reply.integer(firstKeyIndex),
          Reply.integer(keys.lastIndex),
          Reply.integer(firstKeyIndex),
          /* ACL categories, tips, key specifications and subcommands: */ empty,
          empty,
          empty,
          empty);
    }
  }

  private final Map<String, Command> commands = new LinkedHashMap<>();

  CommandTable() {
    addLocal("COMMAND", -1, this::describeCommands);
  }

  void addRead(String name, int arity, Keys keys, Action action) {
    commands.put(name, new Command(name, arity, false, keys, action));
  }

  void addWrite(String name, int arity, Keys keys, Action action) {
    commands.put(name, new Command(name, arity, true, keys, action));
  }

  /** Adds a command that touches no record and runs at once, on the connection's event loop. */
  void addLocal(String name, int arity, Function<Invocation, Reply> action) {
    addRead(name, arity, Keys.NONE, call -> completedFuture(action.apply(call)));
  }

  @Nullable Command findCommand(String keyword) {
    return commands.get(keyword);
  }

  Command getCommand(String keyword) {
    Command command = commands.get(keyword);
    if (command == null) {
      throw new IllegalArgumentException("unknown command '" + keyword + "'");
    }
    return command;
  }

  private Reply describeCommands(Invocation call) {
    String subcommand = call.getWordCount() == 1 ? "INFO" : call.getKeyword(1);
    return switch (subcommand) {
      case "COUNT" -> Reply.integer(commands.size());
      case "INFO" ->
          Reply.array(
              call.getWordCount() <= 2
                  ? commands.values().stream().map(Command::createDescription).toList()
                  : call.getWordsFrom(2).stream().map(this::describeCommand).toList());
      default -> throw call.createUnknownSubcommand();
    };
  }

  private Reply describeCommand(byte[] name) {
    Command command = commands.get(Invocation.toKeyword(name));
    return command == null ? Reply.NULL : command.createDescription();
  }
}
