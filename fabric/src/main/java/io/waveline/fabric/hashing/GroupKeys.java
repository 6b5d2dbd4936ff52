package io.waveline.fabric.hashing;

import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.MemberSet;
import io.waveline.fabric.forwarding.PredictionBatch;

/**
 * Identifies the subject of a {@link GroupModel} by a non-negative long: the switch in the high
 * half, and a hash of the members, the IP version and the protocol in the low half. Switches hash
 * each version and protocol by a configuration of its own.
 */
public final class GroupKeys {
  private GroupKeys() {}

  public static long createKey(int device, MemberSet members, HashInput input) {
    return createKey(device, members.getSignature(), input.protocol(), input.isIpv4());
  }

  static long createKey(PredictionBatch batch, int index) {
    return createKey(
        batch.devices[index],
        batch.signatures[index],
        batch.getProtocol(index),
        IpAddress.isIpv4(batch.getSourceHigh(index), batch.getSourceLow(index)));
  }

  private static long createKey(int device, int signature, int protocol, boolean isIpv4) {
    return replaceDevice(signature ^ (2 * protocol + (isIpv4 ? 0 : 1)), device);
  }

  public static int getDevice(long groupKey) {
    return (int) (groupKey >>> Integer.SIZE);
  }

  public static long replaceDevice(long groupKey, int device) {
    return (long) device << Integer.SIZE | (groupKey & 0xffff_ffffL);
  }
}
