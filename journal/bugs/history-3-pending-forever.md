# history-3: a request stayed pending while no window was published

Found by an independent model testing recorded histories.

After the only relay died, a request got 503 for over 100 s.

**Cause.** Only the commit of a window applied the timeout of 45 s.

**Fix.** The localizer's `DrainTimer` proposes the new command `RefuseOverdueDrains`, once analysis version 12 is active. A timeout in the HTTP handler was not built: the list of drains would still have shown `pending`.

**Test.** `DrainApiTest.refusesAnOverdueRequestAlthoughNoWindowIsPublished`.
