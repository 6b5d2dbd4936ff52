package io.waveline.detector.candidate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.OpenAlarms;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Link {@code x} has an alarm. The watchlist is encoded and decoded after every change. */
class WatchlistTopologyTest {
  private static final int SECTION_VERSION = 13;

  /** Versions are separated by {@code >}. A letter that follows a name renames that switch. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return           | x,t0,1,s0,1 > > x,t0,1,s0,1                             | true
          reversed return  | x,t0,1,s0,1 > > x,s0,1,t0,1                             | true
          renumbered ports | x,t0,1,s0,1 > x,t0,5,s0,5                               | true
          renumbered later | x,t0,1,s0,1 > > x,t0,5,s0,5                             | true
          corrected end    | x,t0,1,s0,1 > x,t0,1,s1,5                               | true
          shifted ports    | x,t0,2,s0,2 y,t0,1,s0,1 > x,t0,3,s0,2 y,t0,2,s0,1       | true
          renamed devices  | x,t0,1,s0,1 > x,t0a,1,s0a,1                             | true
          renamed return   | x,t0,1,s0,1 > > x,t0a,1,s0a,1                           | true
          renamed twice    | x,t0,1,s0,1 > y,t0a,2,s0a,2 > x,t0b,1,s0b,1             | true
          id of new cable  | x,t0,1,s0,1 > x,t1,1,s0,2                               | false
          same, later      | x,t0,1,s0,1 > > x,t0,2,s1,1                             | false
          id of a member   | x,t0,1,s0,1 y,t0,2,s0,2 > x,t0,2,s0,2                   | false
          same, later      | x,t0,1,s0,1 y,t0,2,s0,2 > y,t0,2,s0,2 > x,t0,2,s0,2     | false
          exchanged return | x,t0,1,s0,1 y,t0,2,s0,2 > > y,t0,1,s0,1 x,t0,2,s0,2     | false
          moved host cable | x,h0,2,t0,8 > x,h0,2,t1,8                               | true
          same, later      | x,h0,2,t0,8 > > x,h0,2,t1,8                             | true
          equal ifindexes  | x,h0,1,t0,8 > x,h0,1,t1,8                               | true
          host's other port| x,h0,2,t0,8 > x,h0,3,t1,8                               | false
          host's sibling   | x,h0,1,t0,8 y,h0,1,t1,8 > x,h0,1,t1,8                   | false
          host's other end | x,h0,1,t0,8 > > x,h0,1,t1,8                             | false
          """)
  void keepsAnAlarmOnlyOnItsCable(String description, String versions, boolean isAlarmExpected) {
    Topology previous = null;
    Watchlist watchlist = new Watchlist();
    for (String links : versions.split(">", -1)) {
      Topology current = createTopology(links);
      if (previous == null) {
        OpenAlarms.Entry alarm = new OpenAlarms.Entry(current.findLink("x"), 0);
        watchlist = Watchlist.restoreAlarms(new OpenAlarms(List.of(alarm), List.of()));
      } else {
        watchlist.changeTopology(new TopologyChange(previous, current));
      }
      BinaryWriter writer = new BinaryWriter();
      watchlist.writeTo(writer);
      watchlist = Watchlist.readFrom(new BinaryReader(writer.toByteArray()), SECTION_VERSION);
      previous = current;
    }

    OpenAlarms alarms = watchlist.listOpenAlarms();
    assertThat(alarms.alarms()).as(description).hasSize(isAlarmExpected ? 1 : 0);
    assertThat(alarms.removedLinkIds()).hasSize(isAlarmExpected ? 0 : 1);
  }

  private static Topology createTopology(String links) {
    String suffix = links.contains("t0a") ? "a" : links.contains("t0b") ? "b" : "";
    String devices =
        """
        name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
        s0%1$s,spine,,10.9.0.1,murmur3,1,flow,1
        s1,spine,,10.9.0.2,murmur3,1,flow,1
        t0%1$s,tor,,10.9.0.3,murmur3,2,flow,1
        t1,tor,,10.9.0.4,murmur3,3,flow,1
        h0,host,,10.0.0.1,,,,
        h1,host,,10.0.1.1,,,,
        """
            .formatted(suffix);
    StringBuilder rows =
        new StringBuilder(
            """
            id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps
            edge0,h0,1,t0%1$s,20,25
            edge1,h1,1,t1,20,25
            up0,t0%1$s,30,s1,30,100
            up1,t1,30,s0%1$s,30,100
            """
                .formatted(suffix));
    links.strip().replace(' ', '\n').lines().forEach(row -> rows.append(row).append(",100\n"));
    return Topology.parse(devices.getBytes(UTF_8), rows.toString().getBytes(UTF_8));
  }
}
