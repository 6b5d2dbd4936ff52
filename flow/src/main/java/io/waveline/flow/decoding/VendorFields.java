package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;
import org.jspecify.annotations.Nullable;

/**
 * The vendor-specific integers of a flow record. A template does not say what they mean, so each
 * may count octets that the standard counter omits. The fields form a linked list, which the JIT
 * compiler folds into a {@link FlowSetReader}.
 */
record VendorFields(Field field, @Nullable VendorFields next) {
  /** Smaller records fill a link only in such numbers that their arrivals show the surge. */
  private static final long MIN_OCTETS = 1 << 16;

  /** An hour at 800 Gbit/s is 2^48.4 octets. Most hashes and microsecond times are above this. */
  private static final long MAX_OCTETS = 1L << 49;

  static VendorFields select(FieldIndex fields) {
    VendorFields selected = new VendorFields(Field.ABSENT, null);
    for (Field field : fields.listVendorFields()) {
      if (Long.compareUnsigned(field.mask(), MIN_OCTETS) >= 0) {
        selected = new VendorFields(field, selected);
      }
    }
    return selected;
  }

  /**
   * Follows {@link CounterFields#readInto}. A value up to the record's octets is taken as a part of
   * them, such as the payload or the retransmitted bytes.
   */
  void markPossibleCounters(byte[] data, int offset, FlowRecord record) {
    for (VendorFields node = this; node.next != null; node = node.next) {
      long value = node.field.read(data, offset);
      if (value >= MIN_OCTETS && value <= MAX_OCTETS && value > record.octets) {
        record.flags |= FlowRecord.VENDOR_VALUE;
      }
    }
  }
}
