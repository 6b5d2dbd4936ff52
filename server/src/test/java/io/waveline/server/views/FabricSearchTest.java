package io.waveline.server.views;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FabricSearchTest {
  private static final Topology TOPOLOGY =
      Topology.parse(
          """
          name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
          tor,tor,west,10.9.0.1
          web,host,west,10.0.0.1 fd00::1 10.8.0.0/24
          web.east,host,west,10.0.0.2
          db.a.example.net,host,west,10.0.0.3
          db.b.example.net,host,west,10.0.0.4
          10,host,west,10.0.0.5
          """
              .getBytes(UTF_8),
          """
          id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps
          L1,tor,1,web,1,25
          L2,tor,2,web.east,1,25
          L3,tor,3,db.a.example.net,1,25
          L4,tor,4,db.b.example.net,1,25
          L5,tor,5,10,1,25
          """
              .getBytes(UTF_8));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # query                              | devices                           | links
          10.0.0.1:443                         | web                               | L1
          10.8.0.77:8080                       | web                               | L1
          [fd00::1]:443                        | web                               | L1
          fd00::1                              | web                               | L1
          web:443                              | web                               | L1
          WEB.west.example.net.                | web                               | L1
          web.east.example.net:443             | web.east                          | L2
          https://user@web.example.net:8443/a  | web                               | L1
          db:5432                              | db.a.example.net db.b.example.net | L3 L4
          db.b.example.net:5432                | db.b.example.net                  | L4
          10.9.0.1:161                         | tor                               | L1 L2 L3 L4 L5
          https://web.example.net?x=1          | web                               | L1
          https://web:8443#a@b                 | web                               | L1
          db.a 1                               | ''                                | L3
          db tor                               | ''                                | L3 L4
          web 1                                | ''                                | L1
          tor:2                                | ''                                | L2
          db.c.example.net                     | ''                                | ''
          10.0.0.9:443                         | ''                                | ''
          webby.example.net                    | ''                                | ''
          """)
  void findsHostsAsApplicationsNameThem(String query, String devices, String links) {
    FabricSearch search = new FabricSearch(TOPOLOGY, query);

    assertThat(search.findDevices().mapToObj(TOPOLOGY::getDeviceName).collect(joining(" ")))
        .isEqualTo(devices);
    assertThat(search.findLinks().mapToObj(TOPOLOGY::getLinkId).collect(joining(" ")))
        .isEqualTo(links);
  }
}
