# recheck-3: gnmic beside node_exporter hid a reduced speed

**Found by** an independent model testing recent fixes. A port fell to 25 Gbit/s, which only node_exporter reported, and no alarm
followed.

**Cause.** The fix of connectors-5 discarded whole samples of all presets but one. The gNMI presets have error counters,
so they were preferred, but they have neither speed nor status.

**Fix.** Only counters are subtracted, so only they need one source. `PresetSelector` completes the selected sample with
the speed and status of another preset's latest one. Preferring the preset with a speed would have hidden the errors.

**Cost.** A change of speed arrives with the selected preset's next scrape. If the other exporter stops, its last values
are repeated for up to 65 s.

**Test.** `CounterPollerTest.takesSpeedAndStatusFromAnotherPresetWhileThatIsScraped` and
`prefersTheGaugesOfTheSelectedPresetUnlessTheyAreUnknown`.
