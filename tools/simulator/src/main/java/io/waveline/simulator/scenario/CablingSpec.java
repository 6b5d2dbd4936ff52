package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

/**
 * The redundancy of a fabric's cabling.
 *
 * @param rackSwitches the switches of a rack, each of which has links to all of its hosts
 * @param hostBundle the cables from a host to each of its switches
 * @param rackBundle the cables in each uplink of a rack switch
 * @param coreBundle the cables in each other link between switches
 * @param standbyFraction the share of the hosts that send on only one of their cables
 * @param reportsMembers whether records have the ifindex of the member, and not of its bundle
 */
public record CablingSpec(
    int rackSwitches,
    int hostBundle,
    int rackBundle,
    int coreBundle,
    double standbyFraction,
    boolean reportsMembers) {
  public CablingSpec {
    requireRange("rack_switches", rackSwitches, 1, 4);
    requireRange("host_bundle", hostBundle, 1, 4);
    requireRange("rack_bundle", rackBundle, 1, 16);
    requireRange("core_bundle", coreBundle, 1, 16);
    requireFraction("standby_fraction", standbyFraction);
  }

  /**
   * Returns the cables in a logical link of {@code tier}; for a host, those to all its switches.
   */
  public int countCables(Event.Tier tier) {
    return switch (tier) {
      case HOST -> rackSwitches * hostBundle;
      case RACK -> rackBundle;
      default -> coreBundle;
    };
  }
}
