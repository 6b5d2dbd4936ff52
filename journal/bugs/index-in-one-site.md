# All copies of an index in one site

An index goes to one more node every 300 ms, and counted as stored once any three had synced it. With three sites of three nodes, the
fourth extra copy was the third in the owner's site. So if the other sites took over 1.2 s, the window committed with its identities in one site.
After that site's loss, a regrouped repeat got `retry` and then `expired` instead of `acked`.

An index now needs a holder in a second zone whenever the loss of the first would leave a majority. `SiteCopiesTest` failed before the fix with 700 ms between
sites, and the simulation checks `P1_IDENTITIES_SURVIVE_SITE_LOSS`.
