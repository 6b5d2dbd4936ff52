# final-2: `paths` omits the route to a part of a host's prefix

**Found by** an independent model testing the latest fixes.

**How it shows.** Host h1 has 10.0.1.0/24. A rack has a default route over one spine, and 10.0.1.128/25 over another. `paths` from h0 to h1 lists only the first spine's links, although `trace` uses both.

**Cause.** `PathEnd.listAddresses` takes the first address of each prefix. Since the fix of partial-host-route a prefix can have several destination classes, so this is a regression of that fix. The fix stays, because it corrects the traces of the analysis.

**Open.** No fix has been tried, and it has no test yet.
