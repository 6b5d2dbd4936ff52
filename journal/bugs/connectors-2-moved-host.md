# connectors-2: a moved host kept its former cable

**Found by** an independent model testing with lldpd. The host's only link was then called safe to drain.

**Cause.** A cable that LLDP did not show was kept unless a switch's port had another cable. Hosts' ports were not
checked.

**Fix.** They are checked by name. A port without a name counts as moved if LLDP shows as many ports as the host had. A
host's port that two switch ports hear, as before the former entry expires, changes nothing.

**Cost.** None known.

**Test.** `LldpSourceTest.replacesTheCableOfAMovedHost` and `keepsTheKnownCableOfAHostPortThatTwoPortsHaveHeard`.
