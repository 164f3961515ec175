package io.lineal.check.fault;

import io.lineal.check.verify.AliasCheck;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.verify.AliasVerifier;
import io.lineal.verify.Throttle;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** P32: {@link AliasTraffic} during kills and cuts, or around a takeover. */
record AliasScenario(CheckContext context) {
  private static final Duration PAUSE = Duration.ofSeconds(6);
  private static final int MAX_VIOLATION_COUNT = 20;

  static void failNodes(CheckContext context) throws IOException, InterruptedException {
    AliasTraffic traffic = new AliasTraffic(context, "faults");
    traffic.runDuring(
        () -> {
          for (int count = 0; count < 3; count++) {
            Thread.sleep(PAUSE);
            NodeScenarios.killLeader(context);
            context.waitUntilReady();
          }
          NodeScenarios.freezeLeader(context);
          context.waitUntilReady();
          context.wan.cutSite(context.drawSite(), () -> Thread.sleep(PAUSE));
          Thread.sleep(PAUSE);
          NodeScenarios.killCluster(context);
          context.waitUntilReady();
          Thread.sleep(PAUSE);
        });
    new AliasScenario(context).checkEnd(traffic);
  }

  static void takeOverSite(CheckContext context) throws IOException, InterruptedException {
    SiteConfig site = context.config.sites().get(context.random.nextInt(2));
    SiteTakeover takeover = new SiteTakeover(context, site);
    AliasTraffic before = new AliasTraffic(context, "before");
    before.runDuring(
        () -> {
          Thread.sleep(PAUSE.multipliedBy(2));
          before.startSiteLoss();
          Instant lossTime = Instant.now();
          WanScenarios.cutSiteInStages(context, site.id(), takeover::killSite);
          before.removeSite(site.id());
          Thread.sleep(TakeoverScenarios.SILENCE_DURATION);
          takeover.takeOverSite(lossTime);
          Thread.sleep(PAUSE);
        });
    takeover.abandonSite();
    AliasScenario scenario = new AliasScenario(context);
    scenario.checkWinners(before);
    context.addCount("aliases_lost_with_the_site", scenario.verifyAliases(true).size());
    scenario.checkListsAreUnique();
    scenario.reportTraffic(before);

    AliasTraffic after = new AliasTraffic(context, "after");
    after.runDuring(() -> Thread.sleep(PAUSE.multipliedBy(2)));
    scenario.checkEnd(after);
  }

  void checkEnd(AliasTraffic traffic) throws IOException, InterruptedException {
    checkWinners(traffic);
    verifyAliases(false).forEach(lost -> addViolation("verify reports " + lost));
    checkListsAreUnique();
    traffic.keys.forEach(key -> getClient().write(key, Write.delete()));
    for (String alias : traffic.aliases) {
      try {
        Write claim = Write.replace(Map.of()).withAliases(alias).withTimeout(Limits.MAX_TIMEOUT);
        getClient().write(alias + "-successor", claim);
      } catch (LinealException e) {
        addViolation(alias + " is not free after the delete of its record: " + e.getMessage());
      }
    }
    reportTraffic(traffic);
  }

  private void checkWinners(AliasTraffic traffic) {
    ReadOptions options = ReadOptions.LATEST.withTimeout(Limits.MAX_TIMEOUT);
    Map<String, CompletableFuture<String>> holders = new HashMap<>();
    for (String alias : traffic.winners.keySet()) {
      holders.put(
          alias,
          getClient()
              .getByAliasAsync(alias, options)
              .thenApply(found -> found.map(record -> record.getKey().toString()).orElse("none")));
    }
    holders.forEach(
        (alias, holder) -> {
          if (!holder.join().equals(traffic.winners.get(alias))) {
            addViolation(
                traffic.winners.get(alias) + " has lost " + alias + " to " + holder.join());
          }
        });
  }

  private List<AliasVerifier.LostAlias> verifyAliases(boolean repairs)
      throws IOException, InterruptedException {
    Thread.sleep(PAUSE); // It reads one site, which must have the last writes.
    AliasVerifier.Report report =
        new AliasVerifier(getClient(), Throttle.createUnlimited(), repairs).verifyAliases();
    if (report.failure() != null || report.aliasCount() == 0) {
      throw new IOException("the verification of aliases has failed: " + report);
    }
    return report.lostAliases();
  }

  /** Does not rely on {@link AliasVerifier}, whose repair it tests. */
  private void checkListsAreUnique() {
    Map<String, Key> keysByAlias = new HashMap<>();
    for (ScanPosition position = ScanPosition.atSlot(0); position != null; ) {
      RecordPage page = getClient().scan(position, 1000);
      for (VersionedRecord record : page.records()) {
        for (String alias : record.getAliases()) {
          Key other = keysByAlias.put(alias, record.getKey());
          if (other != null || getClient().getByAlias(alias, ReadOptions.ANY).isEmpty()) {
            addViolation(record.getKey() + " lists " + alias + ", which is lost; so does " + other);
          }
        }
      }
      position = page.next();
    }
  }

  private void reportTraffic(AliasTraffic traffic) throws IOException {
    context.addViolations(traffic.violations.stream().limit(MAX_VIOLATION_COUNT).toList());
    traffic.counts.forEach(
        (name, count) ->
            context.addCount(name, count + context.getCounts().getOrDefault(name, 0L)));
    List<String> expected =
        List.of("alias_writes", "taken_aliases", "found_aliases", "alias_races_won");
    if (!traffic.counts.keySet().containsAll(expected)) {
      throw new IOException("the counts are " + traffic.counts + "; expected " + expected);
    }
  }

  private void addViolation(String description) {
    context.addViolations(List.of(AliasCheck.createViolation(description)));
  }

  private LinealClient getClient() {
    return context.endpoints.getClient(context.endpoints.listSiteIds().getFirst());
  }
}
