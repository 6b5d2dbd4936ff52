package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatagramSorterTest {
  @Test
  void sortsStablyBeyondItsBufferAndLeavesNoFile(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Datagram> expected = new ArrayList<>();
    List<Datagram> actual = new ArrayList<>();
    try (DatagramSorter sorter = new DatagramSorter(directory, 5_000)) {
      for (int index = 0; index < 500; index++) {
        byte[] data = new byte[random.nextInt(3, 200)];
        random.nextBytes(data);
        Datagram datagram = new Datagram().setPayload(data, 1, data.length - 2);
        datagram.setSource(new IpAddress(random.nextLong(), random.nextLong()), 0);
        datagram.captureTimeUs = 1_000_000L * random.nextInt(20);
        sorter.addDatagram(datagram.captureTimeUs, datagram);
        expected.add(datagram.copy());
      }
      sorter.readDatagrams(0, Long.MAX_VALUE, (_, datagram) -> actual.add(datagram.copy()));
    }

    expected.sort(Comparator.comparingLong(datagram -> datagram.captureTimeUs));
    assertThat(actual).usingRecursiveFieldByFieldElementComparator().isEqualTo(expected);
    assertThat(directory).isEmptyDirectory();
  }
}
