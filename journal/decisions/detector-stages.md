# Stages of the detector without a package cycle

`inference`, `lifecycle`, `localization` and `volume` formed a cycle, and eight classes in three of them wrote the fields of `Candidate`.

| Option | Result |
| --- | --- |
| `Candidate` in the lowest package | Not built. Its fields would have to be public, so nothing would restrict who writes them |
| A read-only `CandidateView` in the lowest package, and `Candidate` above the life cycle | Chosen. Its fields are private, and its mutators are visible only in `candidate` |

The golden digest was equal before and after (95105f15). Three things fall short of the aim. `WindowEvidence` is still mutable inside localization. `Candidate` hands out
mutable parts, such as `LocationEvidence` and `OpenAlarm`. The odds of 400, the waits inside single causes and the demotions for an uncertain location are still outside `policy`.
