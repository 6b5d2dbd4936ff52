# W81: a YAML alias was read as its anchor's name

**Found by** an independent model testing inputs. `zone: *site` started a node in the zone `site`.

**Cause.** Jackson's parser returns an alias as a string.

**Fix.** An alias is refused with its line and key. Jackson's `YAMLAnchorReplayingFactory` was tried first. It resolves aliases, but takes
even the quoted value `'<<'` for a merge key, and request bodies with free text use this parser.

**Cost.** A file with an alias must be edited.

**Test.** `YamlTest.refusesAnAlias`.
