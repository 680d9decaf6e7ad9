# `scancel -A Bio` also cancelled the jobs of the account `bio`

**Found by** a tester, which is a model, on real processes. The last release does not.

**Cause.** Slurm reads an account's name in lower case, so we had added that form to every filter. But Tutti's accounts may differ only in case.

**Fix.** A listing uses the lower-case form only if no job that it fetched has the name as given. `scancel` never does. If only that form has jobs, it fails and names it, so that nothing is passed over in silence.

**Turned down.** Refusing such a pair in the site file would stop a site that the last release runs.

**Test.** `TestAccountsThatDifferOnlyInCaseAreKeptApart`.
