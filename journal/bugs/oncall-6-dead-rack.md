# oncall-6: a rack whose host links were all dead raised nothing

Found by an independent model testing the FRR fabric. One dead host link got an advisory, and four got none.

**Cause.** A `switch` advisory needed every other cause to be ruled out, and "a host that is down" never is. In the simulator the rack's switch also exports nothing, so its links lacked coverage.

**Fix.** `Attribution.isBlockingSwitch` concludes the switch if most of its links block flows, even if its hosts may be down. The blocked flows come from other exporters, so this needs no coverage. The advisory comes after 23 s on real TCP and 20 s in the simulator.

**Cost.** A rack that is powered off while its peers still try to reach it gets the advisory too, as a single host does.

**Tests.** `FailingSwitchesTest.namesARackWhoseHostLinksAreAllDead` and `namesADeadRackSwitchThatExportsNothing`.
