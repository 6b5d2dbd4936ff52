# W80: the console overstated or omitted

Found by an independent model testing the console in a browser. None of the fixes has a cost.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An open alarm's row lacked its caveat | Only the link's page rendered it | The row has it, as do the tables of `status` and `alarms` |
| A lossy link in an incast was "not a fault" | The reason claimed more than the detector tests | It says that congestion can hide a fault |
| A switch's peak load was 60% with four links at 100% | The first congested port gave the reason | The fullest does |
| A long URL in a reason pushed a column out of view | Comments did not wrap | They do |
| A blank reason gave "request body:1: ..." | `required` accepts spaces | The form asks for a reason |

Tests: `ConsoleTest.showsCaveatsAndWithholdsStaleFigures`, over HTTP and over HTTPS with a token, and
`FabricHealthTest.reportsTheFullestLinkOfASwitchAndDoesNotRuleOutAFault`.
