package io.waveline.connectors.routes.feed;

/**
 * Keeps the tables of some switches current. All methods run on the {@link SourceLoop}.
 *
 * <p>A source must report each change, or mark its switch unknown, before the watermark passes it.
 * The watermark stays the loop's timeout behind the input, which is the time for noticing a loss.
 */
public interface RouteSource extends AutoCloseable {
  void addSwitch(SwitchFeed feed);

  void removeSwitch(SwitchFeed feed);

  /**
   * Marks switches known or unknown. The watermark then advances at most to {@code watermarkMs}.
   */
  void checkSwitches(long watermarkMs);

  @Override
  void close();
}
