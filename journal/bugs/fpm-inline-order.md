# FPM listed next hops in another order than the kernel

One start of the FRR fabric never became healthy: `doctor` reported that 34% of `l4`'s records contradicted the routes.
The first guess was `l4`'s own hash, but `ip route get` agreed with `waveline trace` there. Tracing 1,500 of its records
showed that only flows from `s2` were wrong, with the first two of three members exchanged.

The spines ran with `no fpm use-next-hop-groups`. FPM then lists the route's own next hops, while the kernel still gets a
group, which zebra fills from its tree of dependencies (`zebra_nhg_nhe2grp_internal`). On `l4` that order was by id, and
members that came up later were last. The fabric had ended before the kernel table of `s2` could be read, so the
cause is inferred from this, not reproduced.

The connector cannot tell which encoding the kernel got. The lab now sets `no zebra nexthop kernel enable` on those
switches, so that both get the same list, and the manual asks for the same. FRR's default sends groups to both.

## known-18: reproduced, and no fix is possible in the connector

With FRR 8.4.4 in a network namespace, static routes over ports 3 and 2 were added before one over ports 1, 2 and 3. FPM listed 1, 2, 3, and
`ip route` showed 3, 2, 1. With `no zebra nexthop kernel enable`, FPM listed the same, and the kernel had 1, 2, 3. The connector's input is
equal in both, and the stream has no ids from which the kernel's order would follow.

Making every such route unknown was rejected: it would blind the one configuration in which FPM and the kernel agree through carrier flaps.

**Test.** `FpmSourceTest.knowsNoInlineOrderThatDiffersFromTheKernelsGroup` is an expected failure.

**Effect on alarms.** One of six simulated racks forwarded in the reverse order, or without one member, while its order counted as verified. Each run had
one of twelve faults on an uplink. With egress interfaces in the records, all 24 runs named only the faulty link, and `MisreportedNextHopsTest` keeps two of them. Without
interfaces, the reverse order gave a healthy link an alarm in 3 of 12 runs, and the lost member in none of 12. Five of those 24 faults got no alarm at all. Two of the
three wrong alarms have the records of a fault on the sibling, as in known-13.
