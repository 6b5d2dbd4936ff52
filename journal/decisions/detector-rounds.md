# Three rounds, and what crosses the network

## Problem

Explanation needs the paths of outliers in one place, but a window can have 200M records, and the result must not depend on the split
over workers. The design study (not our figures) also fixed the statistics: 620,000 directed links on four horizons allow 3e-13 per test,
so a spine link with 27,000 records a minute needs 229 extra outliers in the 2% tail but 22 in the 0.01% tail. Hence several levels.

## Options

These were compared on paper, before any code.

| Option | Why not |
| --- | --- |
| One pass, repeated if a group's median has moved | Doubles the work exactly when a surge starts |
| Keep every record's path between rounds | About 50 bytes a record; 10 GB over the cluster in a surge |
| Workers compute each candidate's likelihood given a list of causes | Exact, but every refit is another round |
| Keep the candidates' outliers of 24 windows and solve in batch | Tens of MB in the checkpoint |
| A sample round for medians and ports, one full pass, then the outliers of the candidates | Chosen |

A band with more than 128 outliers in a channel is thinned by flow hash. Thinning a Poisson process is the same as a link with fewer flows,
so the likelihood ratio stays valid and needs no correction for sampling error.

## Mistake

The first version gave a cause's rate only to flows under that cause's own hash limit. Flows fetched for a less thinned neighbor stayed
unexplained, and a busy host behind a blackholed uplink scored 172. The fix lowered that to 115. The rest came from flows whose path had
changed: they counted on their host links only, where no core link could clear them. They now count only as load, and the host dropped out.
