# Reducers at full size

**Questions.** Where does a window's time go on the plain, redundant and million-host fabrics, before and after the partitions move to reducers? Does the delay at a million hosts fall from 6 to 12 to 24 analyzers?
One machine cannot answer them: generating, relaying and counting 20M records/s needs over 100 cores, and it has no distance between sites. The cluster is that of the
[earlier tables](redundant-fabric-at-full-size.md): 24 analyzers of 4 cores in three sites, and 12 machines of 8 cores for 36 relays and generators.

Do 1,000 analyzers still carry the full fabric with reducers, with no longer a delay than the 2.2 to 4.6 s before? They need twelve times one machine's memory, so twelve share each of 84 machines of 8 cores,
[as before](separate-machines.md).
