# input-2: two gnmic collectors hid a port's errors

**Found by** an independent model testing the counter connector with a real Prometheus.

**How it showed.** Two collectors were scraped 5.8 s apart, and their cached samples were 1 s and 13 s old. Errors on 1% of a port's frames raised no alarm within 120 s.

**Cause.** The latest scrape counted, so the counters went backwards in every second sample, and the analysis never had two consecutive intervals.

**Fix.** With the gNMI presets, the first collector by its labels counts until its scrape is a minute older than another's. The choice has no state, so redundant connectors agree.

**Test.** `CounterConnectorTest.staysWithOneCollectorUntilItsScrapesEnd`. The test of recheck-4 had asserted the latest scrape, and now asserts the first collector's.

**Cost.** If the first collector stops without Prometheus marking its series stale, the port has no counters for a minute.

## retest-3: a slow second job delayed the alarm

An independent model testing this fix found that a job with a period of 60 s won over one of 10 s for the same collector, which delayed an alarm from 40 s to 193 s. The job is now no part of the choice: among the scrapes of the first collector, the latest counts. The test has a row for it.
