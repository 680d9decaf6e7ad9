# `revoke --process` missed a replacement credential of the same second

**Found by** a tester, which is a model, on real processes. The last release, which has no replacements, does not.

**Cause.** A replacement takes the next generation after the list's and the date's, and the authority keeps no record of it. A revocation in the same second worked out the same number, and ends only lower ones.

**Fix.** A revocation goes one further.

**What stays.** It rests on the authority's clock not having been set back between the two.
That is a known issue, which `TestKnownARevocationByASlowClockMissesAReplacement` shows.

**Test.** `TestARevocationEndsAReplacementOfTheSameSecond`.

**Later.** A revocation [needs no clock](../vouching-for-clocks.md#revocations) to outrank a replacement.
