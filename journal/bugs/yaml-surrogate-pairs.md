# An emoji could crash the YAML parser

**Found by** an independent model testing inputs. An emoji at character 1,025 gave `IndexOutOfBoundsException`.

**Cause.** Jackson's UTF-8 reader can end a read within a surrogate pair, and the scanner then reads past its buffer.

**Fix.** The parser reads from an `InputStreamReader`, which keeps pairs whole.

**Cost.** Not measured.

**Test.** `YamlTest.readsSurrogatePairsAtEveryOffset`.
