# N9: a fault on a host's unlisted link alarmed its listed one

**Cause.** A host's address was taken to identify its link. Ingress ports were checked only for a whole switch, from half of its flows on.

**Fix.** Workers count, for each host, the outliers that entered its switch by another port, or that a rack switch off their path exported. The second sign
needs no interfaces in the records. From a tenth of a host's outliers on, a fault gets a `host_or_link` advisory. If the port is another host's, the cable is still the host's only one, so the alarm stays and has a caveat.

**What was left out.** An unknown ingress interface at the destination's switch would show a second link too, but an uplink bundle reports one for every remote host.
Unknown host ports count only at a switch that also reports listed ones, because many switches report a VLAN interface for all. So in a fabric of two rack switches, a second link to the other switch goes unnoticed.

**Test.** `HostAttachmentsTest`.
