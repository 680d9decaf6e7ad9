# `-A` with a capital needed the parent, and took a removed account for its twin

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1242-listing-takes-an-account-in-lower-case.md) that caused it.

**Cause.** That fix went by the parent's site file alone, where the one before had gone by the jobs alone.

**Fix.** Both count. The parent is asked only if the lower-case form has jobs and the given one has none.

**Test.** `TestAccountsThatDifferOnlyInCaseAreKeptApart`. The tester's script also stops the parent.
