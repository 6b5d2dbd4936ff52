package io.waveline.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Environment;
import io.waveline.runtime.simulation.Simulation;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LocalBlobsTest {
  private boolean diskFailing;

  @Test
  void readsBlobAgainAfterATransientError() throws IOException {
    Simulation simulation = new Simulation(1);
    Environment environment = simulation.getMachine("node").start();
    Disk disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  if (diskFailing) {
                    throw new IOException("Too many open files");
                  }
                  return method.invoke(environment.disk(), arguments);
                });
    byte[] blob = {1, 2, 3};
    BlobFiles files = new BlobFiles(disk);
    files.write(Map.of(ContentHash.of(blob), blob));
    LocalBlobs blobs = new LocalBlobs(environment.loop(), files);

    List<Boolean> found = new ArrayList<>();
    for (boolean failing : List.of(true, false)) {
      diskFailing = failing;
      blobs.read(ContentHash.of(blob), content -> found.add(content.isPresent()));
      simulation.runFor(1_000);
    }

    assertThat(found).containsExactly(false, true);
  }
}
