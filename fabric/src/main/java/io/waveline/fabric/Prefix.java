package io.waveline.fabric;

import io.waveline.common.IpAddress;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * An IPv4 or IPv6 prefix. It matches only addresses of its own family. In the natural order a
 * prefix precedes the prefixes that it contains.
 *
 * @param length in bits of the address family: at most 32 for IPv4
 */
public record Prefix(IpAddress address, int length) implements Comparable<Prefix> {
  public Prefix {
    int maxLength = address.isIpv4() ? 32 : 128;
    if (length < 0 || length > maxLength) {
      throw new IllegalArgumentException(
          "prefix length " + length + " is outside 0 to " + maxLength);
    }
    IpAddress first = clearHostBits(address, length);
    if (!first.equals(address)) {
      throw new IllegalArgumentException(
          "prefix %s/%d has host bits set; expected %s/%d"
              .formatted(address, length, first, length));
    }
  }

  /** Returns the prefix of {@code length} bits that contains {@code address}. */
  public static Prefix containing(IpAddress address, int length) {
    return new Prefix(clearHostBits(address, length), length);
  }

  /** Returns the prefix that contains only {@code address}. */
  public static Prefix ofAddress(IpAddress address) {
    return new Prefix(address, address.isIpv4() ? 32 : 128);
  }

  /** Parses CIDR notation; throws {@link IllegalArgumentException} for anything else. */
  public static Prefix parse(String text) {
    int slash = text.indexOf('/');
    String lengthText = text.substring(slash + 1);
    if (slash < 0 || lengthText.isEmpty() || !lengthText.chars().allMatch(Character::isDigit)) {
      throw new IllegalArgumentException("prefix '" + text + "' is not in ADDRESS/LENGTH notation");
    }
    return new Prefix(IpAddress.parse(text.substring(0, slash)), Integer.parseInt(lengthText));
  }

  /** Parses a prefix, or an address without a length. */
  public static Prefix parseCompactForm(String text) {
    return text.contains("/") ? parse(text) : ofAddress(IpAddress.parse(text));
  }

  public boolean isSingleAddress() {
    return getHostBitCount() == 0;
  }

  public IpAddress getLastAddress() {
    return new IpAddress(
        address.high() | createLowBitMask(getHostBitCount() - 64),
        address.low() | createLowBitMask(getHostBitCount()));
  }

  private int getHostBitCount() {
    return (address.isIpv4() ? 32 : 128) - length;
  }

  public boolean contains(IpAddress other) {
    return other.isIpv4() == address.isIpv4() && clearHostBits(other, length).equals(address);
  }

  @Override
  public int compareTo(Prefix other) {
    int order = compareAddresses(address, other.address);
    return order != 0 ? order : Integer.compare(length, other.length);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Prefix prefix
        && length == prefix.length
        && address.equals(prefix.address);
  }

  /** Aligned addresses have equal low bits, so the default would crowd a few buckets. */
  @Override
  public int hashCode() {
    return (int) HashCommon.murmurHash3(HashCommon.mix(address.high() + length) + address.low());
  }

  @Override
  public String toString() {
    return address + "/" + length;
  }

  /** Like {@link #toString}, without the length of a single address. */
  public String formatCompactly() {
    return isSingleAddress() ? address.toString() : toString();
  }

  /** Orders IPv4 before IPv6, so that the addresses of every prefix are contiguous. */
  public static int compareAddresses(IpAddress first, IpAddress second) {
    int order = Boolean.compare(second.isIpv4(), first.isIpv4());
    return order != 0 ? order : first.compareTo(second);
  }

  private static IpAddress clearHostBits(IpAddress address, int length) {
    int hostBitCount = (address.isIpv4() ? 32 : 128) - length;
    return new IpAddress(
        address.high() & ~createLowBitMask(hostBitCount - 64),
        address.low() & ~createLowBitMask(hostBitCount));
  }

  private static long createLowBitMask(int bitCount) {
    return bitCount <= 0 ? 0 : bitCount >= 64 ? -1 : (1L << bitCount) - 1;
  }
}
