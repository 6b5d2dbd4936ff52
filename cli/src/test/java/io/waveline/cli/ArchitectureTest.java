package io.waveline.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Rules that the dependencies between Maven modules do not express. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.waveline");

  @Test
  void analyzerDoesNotDependOnTheSimulator() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.waveline.analysis..",
            "io.waveline.client..",
            "io.waveline.cluster..",
            "io.waveline.server..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.waveline.simulator..", "io.waveline.evaluation..")
        .check(CLASSES);
  }

  @Test
  void simulatorDoesNotDependOnTheAnalysis() {
    noClasses()
        .that()
        .resideInAPackage("io.waveline.simulator..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.waveline.analysis..")
        .check(CLASSES);
  }

  @Test
  void stepAndClusterUseOnlyInjectedClockDiskAndNetwork() {
    noClasses()
        .that()
        .resideInAnyPackage("io.waveline.analysis..", "io.waveline.cluster..")
        .and()
        .resideOutsideOfPackage("io.waveline.analysis.offline")
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.nio\\.file\\.Files|java\\.net\\..*Socket|java\\.util\\.concurrent\\.ThreadLocalRandom")
        .check(CLASSES);
  }

  @Test
  void analysisAvoidsFunctionsWhoseResultsVaryBetweenProcessors() {
    noClasses()
        .that()
        .resideInAnyPackage("io.waveline.analysis..", "io.waveline.fabric..")
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "is a transcendental function of Math",
                call ->
                    call.getTargetOwner().isEquivalentTo(Math.class)
                        && call.getName().matches("log.*|exp.*|pow|cbrt|hypot|a?(sin|cos|tan).*")))
        .check(CLASSES);
  }

  @Test
  void productionClassesAreNotNamedLikeTests() {
    noClasses().should().haveNameMatching(".*Tests?").check(CLASSES);
  }

  @Test
  void runtimeServerAndFabricHaveNoPackageCycles() {
    slices()
        .matching("io.waveline.(**)")
        .that(
            DescribedPredicate.describe(
                "are in runtime, server or fabric",
                slice -> slice.getNamePart(1).matches("(runtime|server|fabric)\\b.*")))
        .should()
        .beFreeOfCycles()
        .check(CLASSES);
  }
}
