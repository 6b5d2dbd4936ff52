# False alarms on healthy cables under packet sampling

All four need bundles and another event. The first was found in calibration, the second by a scenario with nine flapping links, and the others in 20 further runs of `sampled-real-fabric`.

| Run | Healthy link | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `sampled-real-fabric:107721` | In series with 9% loss | The tracer takes unknown hops to be independent. The healthy link's lossy flows were more than the faulty one could explain at a probability of a half, so both became causes | A cause needs evidence from flows that cannot cross another cause | `CauseOverlapTest`, and the run |
| `sampled-flapping:3` | The sibling of a flapping cable | The flapping cable sends its delayed flows in a burst. The cap on a control's count held for a window, but not for a second | A deficit must also hold against the link's usual count | `SampledCablesTest`, and the run |
| `sampled-real-fabric:404721` and `414721` | A member of a lossy bundle | Four links had the same flows, yet one led by 34 nats. Its stored ratio predated later causes and the last background fit, while its rivals were fitted anew | Both sides of a margin are fitted in the same state | `LossExplainerTest` |
| `sampled-real-fabric:400721` | A member that was silent in one direction | A drain two hops away removed most of a bundle's traffic, and all of the rest took the other member. The rule assumed that only a fault silences one direction | The rule is gone. An alarm needs connection attempts | `SampledCablesTest` |

After the fixes, these runs have no false alarm. In the first, the six true alarms came in the same windows as before. The last still had an advisory on the healthy member; see [known-53](known-53-member-after-distant-drain.md).

## Options for the link in series

| Option | Verdict |
| --- | --- |
| Take a link's exposure from its ports' counts | Not built. The fitted share of 0.8 suggested it, but it leaves the probabilities wrong |
| Let each other cause explain a flow with probability 1 | Not built. That cause's share was 0.28, so an exposure that is too low would still select the healthy link |
| Count only the flows that cannot cross another cause | Chosen. It needs neither independence nor an exact exposure. It hides a second fault whose flows may all cross the first |
