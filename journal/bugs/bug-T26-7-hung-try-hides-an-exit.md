# T26-7: a hung try of `ready` hides the script's exit (open)

**Found by** a model tester.

**How it showed.** The script exited at 25 s. The workflow kept its nodes until `ready_limit`, and failed with "not ready within 1m".

**Cause.** Since 2c09d699, which mended T22-2, `passes` reports no failure while any try runs.

**Not fixed,** and no mend was built. A hung try looks like a slow one whose lock fails the others. To give up at the script's exit would fail that sound workflow, which is worse.

**Test.** `TestKnownAHungTryOfReadyHidesItsScriptsExit`, an expected failure.
