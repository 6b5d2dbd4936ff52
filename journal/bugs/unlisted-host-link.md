# N9: a fault on a host's unlisted link alarmed its listed one

**Cause.** A host's address was taken to identify its link. Ingress ports were checked only for a whole switch, from half of its flows on.

**Fix.** Workers count, for each host, the outliers that entered its switch by another port, or that a rack switch off their path exported. The second sign
needs no interfaces in the records. From a tenth of a host's outliers on, a fault gets a `host_or_link` advisory. If the port is another host's, the cable is still the host's only one, so the alarm stays and has a caveat.

Unknown host ports count only at a switch that also reports listed ones, because many switches report a VLAN interface for all.

**A second link to the destination's switch (known-15)** at first went unnoticed, because an unlisted uplink bundle also gives remote hosts an unknown ingress interface. A bundle has many senders, and a host's link has one.
`PortSenders` finds the ports with one sender from three sums, which workers can merge. An alarm from before such a sign ends as `relocalized`. A port with under three such records in every window is still missed.

**Test.** `HostAttachmentsTest`.
