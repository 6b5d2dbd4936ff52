# W82: semicolon CSV was misread or refused

**Found by** an independent model testing inputs. `1.600` was read as 1.6 Gbit/s, and a first column `"Site, hall"` was refused.

**Cause.** Only a comma counted as a possible thousands separator, and the header's first separator character was taken as the file's.

**Fix.** `1.600` is refused in a file with semicolons, or with a decimal comma in any row. The separator is the one that yields the most
column names. The cost is that a semicolon file with `100.000` for 100 must be edited.

**Test.** `TopologyTest.refusesAPointThatCouldSeparateThousands` and `findsTheSeparatorAfterAColumnNameWithAComma`.
