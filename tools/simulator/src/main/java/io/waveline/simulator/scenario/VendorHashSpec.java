package io.waveline.simulator.scenario;

/** One model of switch whose hash the inventory cannot state. */
public record VendorHashSpec(Algorithm algorithm, Key key, Selection selection) {
  public enum Algorithm {
    CRC16,
    CRC32,
    XOR,
    /** Linear, with a random key and so without a polynomial. */
    TOEPLITZ,
    /** Not linear, with a random seed. */
    SECRET
  }

  public enum Key {
    FIVE_TUPLE,
    /** The fields of the 5-tuple in a random order. */
    SHUFFLED,
    ADDRESSES,
    /** The 5-tuple with sorted addresses and sorted ports. */
    SYMMETRIC,
    /** The 5-tuple and the ingress port. */
    INGRESS,
    /**
     * Thirteen 16-bit words with gaps, the halves of each address exchanged, and the ingress port.
     */
    WORDS
  }

  public enum Selection {
    MODULO,
    THRESHOLD,
    /** A table of 64 to 1,024 buckets that are filled with the members in turn. */
    BUCKETS,
    /** The same with the buckets in a random order, as after many changes of resilient hashing. */
    RESILIENT
  }
}
