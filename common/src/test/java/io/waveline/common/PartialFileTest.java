package io.waveline.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialFileTest {
  @Test
  void replacesTheTargetOfALinkAndKeepsItsPermissions(@TempDir Path directory) throws IOException {
    Path target = Files.writeString(directory.resolve("target"), "earlier");
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-------"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), target);

    try (PartialFile file = new PartialFile(link)) {
      Files.writeString(file.getPath(), "later");
      PartialFile.replaceTargets(file);
    }

    assertThat(link).isSymbolicLink();
    assertThat(target).hasContent("later");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
        .isEqualTo("rw-------");
  }

  @Test
  void createsTheAbsentTargetOfALink(@TempDir Path directory) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("target"));

    try (PartialFile file = new PartialFile(link)) {
      Files.writeString(file.getPath(), "first");
      PartialFile.replaceTargets(file);
    }

    assertThat(link).isSymbolicLink();
    assertThat(directory.resolve("target")).hasContent("first");
  }
}
