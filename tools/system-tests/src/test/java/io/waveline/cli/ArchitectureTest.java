package io.waveline.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.File;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Rules that the dependencies between Maven modules do not express. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.waveline");

  private static final String[] TOOL_PACKAGES = {
    "io.waveline.simulator..",
    "io.waveline.evaluation..",
    "io.waveline.benchmarks..",
    "io.waveline.checker..",
    "io.waveline.tools.."
  };

  @Test
  void productDoesNotDependOnATool() {
    noClasses()
        .that()
        .resideOutsideOfPackages(TOOL_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(TOOL_PACKAGES)
        .check(CLASSES);
  }

  @Test
  void simulatorDoesNotDependOnTheAnalysis() {
    noClasses()
        .that()
        .resideInAPackage("io.waveline.simulator..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.waveline.window..",
            "io.waveline.coverage..",
            "io.waveline.drain..",
            "io.waveline.detector..")
        .check(CLASSES);
  }

  @Test
  void stepAndClusterUseOnlyInjectedClockDiskAndNetwork() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.waveline.window..",
            "io.waveline.coverage..",
            "io.waveline.drain..",
            "io.waveline.detector..",
            "io.waveline.consensus..",
            "io.waveline.storage..",
            "io.waveline.cluster..")
        .and()
        .resideOutsideOfPackage("io.waveline.detector.offline")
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
        .resideInAnyPackage(
            "io.waveline.window..",
            "io.waveline.coverage..",
            "io.waveline.drain..",
            "io.waveline.detector..",
            "io.waveline.fabric..")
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
  void packagesHaveNoCycles() {
    slices().matching("io.waveline.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void productMakesNoCallThatHidesAnIoError() {
    noClasses()
        .that()
        .resideOutsideOfPackages(TOOL_PACKAGES)
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "returns false, 0 or null after an I/O error; use FileChecks or FileStore",
                access ->
                    (access.getTargetOwner().isEquivalentTo(Files.class)
                            && access
                                .getName()
                                .matches("exists|is(RegularFile|Directory|SymbolicLink)"))
                        || (access.getTargetOwner().isEquivalentTo(File.class)
                            && access
                                .getName()
                                .matches(
                                    "exists|is(File|Directory)|length|lastModified|list.*|get.*Space|delete|mkdirs?|renameTo"))))
        .check(CLASSES);
  }
}
