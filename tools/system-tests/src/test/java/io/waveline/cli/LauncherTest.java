package io.waveline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.util.Native;
import java.io.OutputStream;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class LauncherTest {
  static final class LibraryLoader {
    private LibraryLoader() {}

    static void main() {
      Native.load();
    }
  }

  @Test
  void loadsNativeLibrariesWithoutATemporaryDirectory(@TempDir Path directory) throws Exception {
    // The product's jar is built after the tests, so zstd's own jar takes its role.
    Path jar = Files.copy(Path.of(getLocation(Native.class).toURI()), directory.resolve("a.jar"));
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(Attributes.Name.CLASS_PATH, getLocation(LibraryLoader.class).toString());
    try (FileSystem entries = FileSystems.newFileSystem(jar);
        OutputStream output = Files.newOutputStream(entries.getPath("META-INF/MANIFEST.MF"))) {
      manifest.write(output);
    }
    String script =
        """
        source ../../bin/launch.sh
        extract_native_libraries "$0/bin/jar" "$1"
        WAVELINE_JAVA_OPTIONS=-Djava.io.tmpdir=$1.absent
        main_class='io.waveline.cli.LauncherTest$LibraryLoader'
        launch_waveline "$0/bin/java" "$1"
        """;

    runScript(script, jar);
  }

  @Test
  void smallHeapKeepsAnOldGeneration(@TempDir Path directory) throws Exception {
    String script =
        """
        source ../../bin/launch.sh
        WAVELINE_JAVA_OPTIONS='-Xmx192m -XX:+PrintFlagsFinal -version'
        launch_waveline "$0/bin/java" "$1" analyze | grep ' MaxNewSize '
        """;

    assertThat(runScript(script, directory.resolve("a.jar"))).contains("= " + (64 << 20));
  }

  @Test
  void ignoresTheMachineCodeOfTheClassCache(@TempDir Path directory) throws Exception {
    String script =
        """
        source ../../bin/launch.sh
        echo cache >"${1%.jar}.aot"
        touch -r "${1%.jar}.aot" "$1"
        launch_waveline echo "$1" node
        """;

    assertThat(runScript(script, directory.resolve("a.jar")))
        .contains("-XX:AOTCache=", "-XX:-AOTAdapterCaching");
  }

  static final class ArgumentPrinter {
    private ArgumentPrinter() {}

    static void main(String[] arguments) {
      System.out.println(arguments[0]);
    }
  }

  @Test
  void keepsNonAsciiArgumentsWithoutALocale() throws Exception {
    String script =
        """
        source ../../bin/launch.sh
        unset LANG LC_ALL LC_CTYPE
        main_class='io.waveline.cli.LauncherTest$ArgumentPrinter'
        launch_waveline "$0/bin/java" "$1" $'M\\xc3\\xbcller'
        """;

    assertThat(runScript(script, Path.of(getLocation(ArgumentPrinter.class).toURI())))
        .isEqualTo("Müller\n");
  }

  @Test
  void failsIfTheOutputCannotBeWritten() throws Exception {
    Process process =
        Commands.prepareJvm(List.of(), Waveline.class, "status", "--help")
            .redirectOutput(Path.of("/dev/full").toFile())
            .start();

    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void packageHasTheModulesOfKafkasKerberosLogin() throws Exception {
    assertThat(Files.readString(Path.of("../../bin/package")))
        .contains(
            Class.forName("com.sun.security.auth.module.Krb5LoginModule").getModule().getName(),
            Security.getProvider("JdkSASL").getClass().getModule().getName());
  }

  private static String runScript(String script, Path jar) throws Exception {
    Process process =
        new ProcessBuilder("bash", "-ec", script, System.getProperty("java.home"), jar.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("exit status; output: %s", output).isZero();
    return output;
  }

  private static URL getLocation(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }
}
