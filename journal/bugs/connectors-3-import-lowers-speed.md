# connectors-3: the periodic import ended a reduced-speed alarm as recovered

**Found by** an independent model testing the connectors. A link fell to 25 Gbit/s, the import adopted that speed, and
the alarm closed.

**Cause.** The LLDP import took the negotiated speed as the cable's.

**Fix.** A known cable keeps its higher speed, also with `--prune`, and a warning names it. A rule sets a lower one.
NetBox was exempt at first, as a statement of intent. Its speeds can be synchronized from the switches too, so the rule
now holds for both sources.

**Cost.** An intended reduction needs a rule.

**Test.** `lowersAKnownSpeedOnlyByARule` in `LldpSourceTest` and `NetboxSourceTest`.
