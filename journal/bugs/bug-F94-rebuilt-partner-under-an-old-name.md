# F94: a rebuilt partner never connected under its old name

**Found by** a tester, which is a model. The old site had once been restored.

**Cause.** The partnership's row kept the old authority's revocations.

**Fix.** A card with another authority clears them. The same site keeps its own.

**Tests.** `TestOnlyTheSameSiteKeepsItsRevocationsUnderAnOldName`.
