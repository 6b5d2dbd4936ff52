package io.waveline.connectors.inventory;

import java.io.IOException;
import java.util.function.Consumer;

/** A system that knows a fabric's devices and cables. */
interface InventorySource {
  /**
   * Returns the whole inventory.
   *
   * @param previous the inventory in use, from which a source may take what it cannot see at
   *     present
   * @param warnings receives a line for everything that is left out or could not be confirmed
   */
  Inventory readInventory(Inventory previous, Consumer<String> warnings) throws IOException;
}
