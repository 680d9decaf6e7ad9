# Bug T14-5: a restored job had both a node and its replacement

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** It ran on five nodes of four, with other numbers than they had staged in under.

**Cause.** The fix of [T11-11](bug-T11-11-restore-kills-a-recruit.md) counted on the lost share's being found gone. It had outlived its agent.

**Fix.** The share that the recruit's order names leaves the run, and is stopped. One on several nodes is left alone, since it may only have shed that one.

**Test.** `TestARestoredJobDoesNotKeepBothANodeAndItsReplacement`.
