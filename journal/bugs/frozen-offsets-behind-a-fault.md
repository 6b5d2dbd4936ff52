# Healthy hosts behind a faulty link got advisories

## Symptom

`HashLearningTest` showed a `host_or_link` advisory on `host8`, 90 s into a fault of another rack's uplink. The test had filtered host links out of its assertion.

## Cause

We first suspected the window that is traced with a refuted hash. That was wrong: the host's outliers were mild, and none crossed the fault. Its sending offset was an eighth of an octave too high by chance when the fault began.
`BaselineFreezer` freezes every host that has a slow flow over a cause, so that it does not learn those flows. The offset therefore kept its error, which gave about 2 nats a window.

With stated hashes, 7 of 40 seeds of `TestFabric` had such an advisory within 250 s of a fault, and none of 40 without a fault. In a real fabric, all hosts below an alarmed
uplink stay frozen until its drain, and they drift meanwhile.

## Options

| Option | Judgement |
| --- | --- |
| Do not freeze hosts whose flows are masked exactly | Leaves the causes that are not masked: those in bundles and behind opaque hashes |
| Let a drifting host learn its baseline too | It would learn the deep outliers of a cause that is not masked |
| Let only its offsets learn, while it is a candidate whose own excess is drift | Chosen. A candidate's score is conditional on the other causes, so the learning ends with its own excess |

After the change, none of the 40 seeds has an advisory.
