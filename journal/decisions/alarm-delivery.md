# Alarm delivery and the console

## One sender with a cursor

Sending from every node needs no coordination, but means up to 1,000 copies of each event and no order. The
leader sends instead, and commits a cursor after each confirmed request. A failover repeats events and
skips none.

## Alertmanager

Alertmanager resolves an alert when its end time passes. With the usual end of a few minutes, a lost
majority would resolve every open alarm. Alerts therefore end 7 days ahead. The price is that a delayed
request from a former leader could leave a superseded alarm firing for a week, so the refresh every 30 s also
repeated the supersessions among the latest 100 events. That delayed pages: see w71-late-pages.md.

The test against the real Alertmanager found a bug that the webhook test could not: open alarms came from the
analysis feed, without offset and publication time, so every refresh failed. The state now keeps them as
they were published.

## The console

It is plain modules typed with JSDoc. A framework or compiled TypeScript would make Node.js a requirement of
every build; now only the checks need it. Elements are created without parsing HTML, so names stay text.

The browser never gets the topology, only one link, device or search result. At 312,192 links, on a loaded
32-core machine, a link's state with its drain check took 10 to 13 ms (141 ms for the first request), a
search without a match 37 to 39 ms, and a verdict of 100 KB 9 to 19 ms.
