# The class cache crashed on another processor

A build from a Xeon with AVX-512 was copied to EPYC machines without it. 22 of 24 analyzers and 8 of 32 load processes ended at their start with `SIGILL` in an
`AdapterBlob`. `--version` had succeeded on such machines. The release archive contains a cache too, so its users were exposed.

JDK 25 stores the adapters between interpreted and compiled code in the cache, as machine code, and does not compare the processors' features
([Adoptium's report](https://github.com/adoptium/adoptium-support/issues/1507)).

| Option | Result |
| --- | --- |
| Train on each machine | Not built: it needs a writable installation, and an image can move between machines afterwards |
| Train with `-XX:UseAVX=0` | Not built: it covers one feature of one architecture |
| `-XX:-AOTAdapterCaching` at each start | Chosen. It also covers existing caches. With it, `-Xlog:aot+codecache*=debug` prints no line instead of 2,037 |
