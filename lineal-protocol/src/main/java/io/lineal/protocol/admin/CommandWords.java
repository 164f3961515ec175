package io.lineal.protocol.admin;

import io.lineal.protocol.Limits;
import io.lineal.protocol.admin.MembershipCommand.AddQueueNode;
import io.lineal.protocol.admin.MembershipCommand.AddStorageNode;
import io.lineal.protocol.admin.MembershipCommand.DrainQueueGroup;
import io.lineal.protocol.admin.MembershipCommand.DrainQueueNode;
import io.lineal.protocol.admin.MembershipCommand.DrainStorageNode;
import io.lineal.protocol.admin.MembershipCommand.ListNodes;
import io.lineal.protocol.admin.MembershipCommand.RegisterSite;
import io.lineal.protocol.admin.MembershipCommand.RemoveQueueNode;
import io.lineal.protocol.admin.MembershipCommand.RemoveStorageNode;
import io.lineal.protocol.admin.MembershipCommand.SetClusterId;
import io.lineal.protocol.admin.MembershipCommand.UnregisterSite;
import io.lineal.protocol.admin.ReplicaCommand.AddSite;
import io.lineal.protocol.admin.ReplicaCommand.CheckTakeover;
import io.lineal.protocol.admin.ReplicaCommand.CloseForRestore;
import io.lineal.protocol.admin.ReplicaCommand.ConfirmSite;
import io.lineal.protocol.admin.ReplicaCommand.DrainSite;
import io.lineal.protocol.admin.ReplicaCommand.FinishRestore;
import io.lineal.protocol.admin.ReplicaCommand.RebuildReplica;
import io.lineal.protocol.admin.ReplicaCommand.RebuildSite;
import io.lineal.protocol.admin.ReplicaCommand.RemovePrefix;
import io.lineal.protocol.admin.ReplicaCommand.RemoveSite;
import io.lineal.protocol.admin.ReplicaCommand.RetireSite;
import io.lineal.protocol.admin.ReplicaCommand.SetPrefix;
import io.lineal.protocol.admin.ReplicaCommand.StartLoad;
import io.lineal.protocol.admin.ReplicaCommand.StartRestore;
import io.lineal.protocol.admin.ReplicaCommand.TakeOverSites;
import io.lineal.protocol.admin.ReplicaCommand.UndrainSite;
import io.lineal.protocol.admin.UpgradeCommand.ListBuilds;
import io.lineal.protocol.admin.UpgradeCommand.MarkDirectories;
import io.lineal.protocol.admin.UpgradeCommand.RaiseFormatLevel;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;

/** Converts between an {@link AdminCommand} and its words. */
final class CommandWords {
  private final List<String> words;
  private int index = 1;

  CommandWords(List<String> words) {
    this.words = words;
  }

  static List<String> format(Object... values) {
    return Stream.of(values).map(String::valueOf).toList();
  }

  AdminCommand parseCommand() {
    AdminCommand command =
        switch (words.isEmpty() ? "" : words.get(0)) {
          case ListNodes.NAME -> new ListNodes();
          case AddStorageNode.NAME ->
              new AddStorageNode(
                  readInteger(),
                  readWord(),
                  readWord(),
                  readInteger(),
                  readInteger(),
                  readInteger(),
                  readInteger(),
                  readWord());
          case DrainStorageNode.NAME -> new DrainStorageNode(readWord());
          case RemoveStorageNode.NAME -> new RemoveStorageNode(readWord());
          case AddQueueNode.NAME ->
              new AddQueueNode(
                  readWord(),
                  readInteger(),
                  readInteger(),
                  readInteger(),
                  readInteger(),
                  readInteger(),
                  index < words.size() ? readInteger() : AddQueueNode.DEFAULT_GROUP);
          case DrainQueueGroup.NAME -> new DrainQueueGroup(readInteger());
          case DrainQueueNode.NAME -> new DrainQueueNode(readWord());
          case RemoveQueueNode.NAME -> new RemoveQueueNode(readWord());
          case RegisterSite.NAME -> new RegisterSite(readSiteId(), readWord());
          case UnregisterSite.NAME -> new UnregisterSite(readSiteId());
          case SetClusterId.NAME -> new SetClusterId(readLong());
          case RetireSite.NAME -> new RetireSite(readIntegerList());
          case DrainSite.NAME -> new DrainSite();
          case UndrainSite.NAME -> new UndrainSite();
          case ConfirmSite.NAME -> new ConfirmSite();
          case RebuildSite.NAME -> new RebuildSite();
          case RemoveSite.NAME -> new RemoveSite();
          case AddSite.NAME -> new AddSite(readSiteId());
          case CheckTakeover.NAME -> new CheckTakeover(readRemainingWords());
          case TakeOverSites.NAME -> new TakeOverSites(readRemainingWords());
          case CloseForRestore.NAME -> new CloseForRestore();
          case StartLoad.NAME -> new StartLoad();
          case StartRestore.NAME -> new StartRestore();
          case FinishRestore.NAME -> new FinishRestore();
          case SetPrefix.NAME -> new SetPrefix(readWord(), readWord());
          case RemovePrefix.NAME -> new RemovePrefix(readWord());
          case RebuildReplica.NAME -> new RebuildReplica(readInteger());
          case ListBuilds.NAME -> new ListBuilds();
          case MarkDirectories.NAME -> new MarkDirectories();
          case RaiseFormatLevel.NAME -> new RaiseFormatLevel();
          default -> throw new IllegalArgumentException("the admin command is unknown");
        };
    if (index < words.size()) {
      throw createCountError(Integer.toString(index - 1));
    }
    return command;
  }

  private String readWord() {
    if (index == words.size()) {
      throw createCountError("more");
    }
    return words.get(index++);
  }

  private List<String> readRemainingWords() {
    if (index == words.size()) {
      throw createCountError("more");
    }
    List<String> remaining = List.copyOf(words.subList(index, words.size()));
    index = words.size();
    return remaining;
  }

  private List<Integer> readIntegerList() {
    return Stream.of(readWord().split(",", -1))
        .map(word -> parseNumber(word, Integer::valueOf, Integer.SIZE))
        .toList();
  }

  private int readInteger() {
    return parseNumber(readWord(), Integer::valueOf, Integer.SIZE);
  }

  private long readLong() {
    return parseNumber(readWord(), Long::valueOf, Long.SIZE);
  }

  private <N> N parseNumber(String word, Function<String, N> parser, int bitCount) {
    try {
      return parser.apply(word.strip());
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "argument %d of %s is '%s'; expected a %d-bit integer",
              index - 1,
              words.get(0),
              word,
              bitCount),
          e);
    }
  }

  private int readSiteId() {
    int id = readInteger();
    Limits.checkRange("the site ID", id, 0, Limits.MAX_SITE_COUNT - 1);
    return id;
  }

  private IllegalArgumentException createCountError(String expected) {
    return new IllegalArgumentException(
        String.format(
            Locale.ROOT,
            "%s has %d arguments; expected %s",
            words.get(0),
            words.size() - 1,
            expected));
  }
}
