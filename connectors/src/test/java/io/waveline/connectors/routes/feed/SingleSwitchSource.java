package io.waveline.connectors.routes.feed;

/** A source whose only switch has known routes, so that each change is resolved and published. */
public final class SingleSwitchSource implements RouteSource {
  private final FabricFeed feed = new FabricFeed(PublishedRoutes.createSettings(), this, 0);
  private final ForwardingTable table;
  private SwitchFeed leaf;

  public SingleSwitchSource() {
    feed.setTopology(PublishedRoutes.createTopology(0, "own"), 0);
    table = leaf.openTable();
    leaf.markKnown(1_000);
  }

  public ForwardingTable getTable() {
    return table;
  }

  public void publishChanges() {
    leaf.commitChanges(2_000);
    var _ = feed.takeBatch(3_000).orElseThrow();
  }

  @Override
  public void addSwitch(SwitchFeed added) {
    leaf = added;
  }

  @Override
  public void removeSwitch(SwitchFeed removed) {}

  @Override
  public void checkSwitches(long watermarkMs) {}

  @Override
  public void close() {}
}
