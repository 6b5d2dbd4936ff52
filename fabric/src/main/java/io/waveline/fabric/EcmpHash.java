package io.waveline.fabric;

/** The function with which a switch selects an ECMP member. {@code Ecmp} computes it. */
public enum EcmpHash {
  MURMUR3,
  CRC32,
  /** The Linux kernel's hash of the 5-tuple, with hash thresholds in place of a remainder. */
  LINUX_POLICY1,
  /** The same under the kernel's policy for custom fields, with the fields of the 5-tuple. */
  LINUX_POLICY3,
  /** Unknown to the operator: every member is equally likely until the hash has been learned. */
  OPAQUE;

  public boolean isLinux() {
    return this == LINUX_POLICY1 || this == LINUX_POLICY3;
  }
}
