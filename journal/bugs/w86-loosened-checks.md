# W86: checks had been changed to suit the detector

Found by an independent model that read the history of the tests.

| What was loosened | Now |
| --- | --- |
| fcd00da replaced a factor on a host link by a delay in each round trip: in both directions, in one, on 5% of the flows, on an incast's sender and during a surge. A wait of 600 ms expected nothing | All are in `UniformSlowdownTest`, and must be named by an advisory. Their replacements still need an alarm |
| a673c9c replaced the checker's factor of 20 on 70% of the flows | It is a third kind of fault, on other links. An uplink needs an alarm, and a host link an advisory. The other faults are unchanged |
| `evaluate --check` forbade nothing in a case without `forbidden_errors`, and so in all suites | False alarms are forbidden by default |
| `bin/check-scenarios` checked a known failure only for false alarms | It runs with `--expected-failure`, and must have exactly the stated error |

fcd00da also stopped expecting an alarm for two of a host's three services that slow together. That input is now an [expected failure](faults-on-some-ports.md).

## A wrong first attempt

The checker's factor at first multiplied the timeouts of a concurrent loss fault too. Records of 60 s then made the detector assume an active timeout of 60 s, and wait that long for
every later fault. The factor now applies to a flow's healthy duration.

## Test

`EvaluateCommandTest`. The later changes of tests have [a review of their own](../decisions/changed-checks.md).
