package io.lineal.core;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.lineal.core.format.Membership;
import io.lineal.core.log.Appender;
import io.lineal.core.membership.MembershipController;
import io.lineal.core.partition.Partition;
import io.lineal.core.spi.RecordStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Enforces the structure that docs/architecture.md describes. */
class ArchitectureTest {
  private static final String ROOT = "io.lineal.core";

  /** Each package may use only those before it. */
  private static final List<String> LAYERS =
      List.of(
          "spi",
          "format",
          "message",
          "tick",
          "partition",
          "health",
          "log",
          "catchup",
          "replication",
          "feed",
          "request",
          "membership",
          "role");

  private static final List<String> NONDETERMINISTIC_MEMBERS =
      List.of(
          "java.lang.System.(?!arraycopy).*",
          "java.lang.(Thread|ThreadLocal|Runtime|Process\\w*|IO)\\..*",
          "java.lang.(Strict)?Math.random.*",
          "java.util.(Random|UUID|Date|Calendar|Timer|Scanner|IdentityHashMap|WeakHashMap)\\..*",
          "java.util.SplittableRandom.<init>\\(\\)",
          "java.util.Collections.shuffle\\(java.util.List\\)",
          "java.util.*\\.parallel.*");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(ROOT);

  @Test
  void everyPackageIsALayer() {
    classes()
        .that()
        .resideOutsideOfPackage(ROOT)
        .should()
        .resideInAnyPackage(qualifyPackages(LAYERS))
        .check(CLASSES);
  }

  @Test
  void packagesUseOnlyLowerLayers() {
    for (int index = 1; index < LAYERS.size(); index++) {
      checkNoDependency(LAYERS.subList(0, index), LAYERS.subList(index, index + 1));
    }
    noClasses()
        .that()
        .resideOutsideOfPackage(ROOT)
        .should()
        .dependOnClassesThat(belongToAnyOf(Replica.class, PartitionReplica.class))
        .check(CLASSES);
  }

  @Test
  void onlyTheControllerChangesTheMembership() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(MembershipController.class)
        .should()
        .callMethod(Appender.class, "setMembership", Membership.class)
        .check(CLASSES);
  }

  @Test
  void partsOfALeaderUseOnlyCommitLogAndReplicaView() {
    noClasses()
        .that()
        .resideInAnyPackage(
            qualifyPackages(LAYERS.subList(LAYERS.indexOf("catchup"), LAYERS.indexOf("role"))))
        .and()
        .doNotBelongToAnyOf(MembershipController.class)
        .should()
        .dependOnClassesThat(belongToAnyOf(Appender.class, Partition.class, RecordStore.class))
        .check(CLASSES);
  }

  /** The simulator can replay only what reaches the core through its {@code spi} package. */
  @Test
  void coreHasNoInputOutputThreadClockOrRandomness() {
    classes()
        .should()
        .onlyDependOnClassesThat(
            resideInAnyPackage(
                    ROOT + "..",
                    "io.lineal.protocol..",
                    "java.lang",
                    "java.lang.invoke",
                    "java.lang.runtime",
                    "java.nio",
                    "java.nio.charset",
                    "java.util",
                    "java.util.function",
                    "java.util.stream",
                    "net.jpountz.lz4",
                    "org.jspecify..",
                    "org.slf4j")
                .or(belongToAnyOf(Duration.class, TimeUnit.class, Executor.class)))
        .check(CLASSES);
    noClasses()
        .should()
        .accessTargetWhere(target(fullNameMatching(String.join("|", NONDETERMINISTIC_MEMBERS))))
        .check(CLASSES);
  }

  private static void checkNoDependency(List<String> users, List<String> used) {
    noClasses()
        .that()
        .resideInAnyPackage(qualifyPackages(users))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(qualifyPackages(used))
        .check(CLASSES);
  }

  private static String[] qualifyPackages(List<String> names) {
    return names.stream().map(name -> ROOT + "." + name).toArray(String[]::new);
  }
}
