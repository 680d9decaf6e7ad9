# T44-1: a key from before the upgrade is refused for the same job (open)

**Found by.** A model tester, in the fix for T40-6. We kept that fix, since the bug that it closed was worse.

**How it showed.** A piece had a `prepare_limit`, and shared its script with an alternative at another site. The same keyed command, repeated after the upgrade, was refused as a different job. No second job was made.

**Cause.** The client now sends that alternative's limit as the piece's, where it was the usual minute, and the key's digest covers it.

**Not attempted.** Comparing with the old digest too would be code only for old programs. The changelog has the upgrade step. It has no test.
