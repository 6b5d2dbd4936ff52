package io.waveline.connectors.inventory;

import io.waveline.common.IpAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Times two imports of 26,000 switches, 200,000 hosts and 310,000 links from {@link FakeNetbox}
 * into a directory, and into the cluster that an optional second argument names.
 */
final class NetboxImportBenchmark {
  private NetboxImportBenchmark() {}

  static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    try (FakeNetbox netbox = new FakeNetbox()) {
      netbox.maxPageSize = 1000;
      addFabric(netbox);
      Files.writeString(directory.resolve("token"), "nbt_key.secret");
      Path config =
          Files.writeString(
              directory.resolve("inventory.yaml"),
              "netbox: {url: '"
                  + netbox.getUrl()
                  + "', token_file: token, host_roles: [server]}"
                  + (arguments.length > 1 ? "\ncluster: " + arguments[1] : ""));
      for (int run = 0; run < 2; run++) {
        long startNs = System.nanoTime();
        try (InventorySync sync = new InventorySync(config, directory)) {
          InventorySync.Proposal proposal = sync.readSource(false, System.err::println);
          if (sync.hasCluster()) {
            sync.loadProposal(proposal, /* force= */ true);
          }
          String summary = proposal.difference().formatSummary();
          System.out.printf("%s %.1f s%n", summary, (double) (System.nanoTime() - startNs) / 1e9);
        }
      }
    }
  }

  private static void addFabric(FakeNetbox netbox) {
    List<ObjectNode> switches =
        IntStream.range(0, 26_000)
            .mapToObj(index -> netbox.addDevice("switch" + index, "switch"))
            .toList();
    SplittableRandom random = new SplittableRandom(1);
    for (int link = 1; link <= 310_000; link++) {
      boolean isHostLink = link <= 200_000;
      ObjectNode device =
          isHostLink
              ? netbox.addDevice("host" + link, "server")
              : switches.get(random.nextInt(20_000, 26_000));
      ObjectNode port = netbox.addInterface(device, "Ethernet" + link, "100gbase-dr", link);
      if (isHostLink) {
        netbox.addAddress(port, IpAddress.ofIpv4(10 << 24 | link) + "/8");
      }
      FakeNetbox.connectInterfaces(
          port,
          netbox.addInterface(switches.get(link % 20_000), "Ethernet" + link, "100gbase-dr", link));
    }
  }
}
