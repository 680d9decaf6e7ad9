# `scancel -A Bio` also cancelled the jobs of the account `bio`

**Found by** a tester, which is a model, on real processes. The last release does not.

**Cause.** Slurm reads an account's name in lower case, so we had added that form to every filter. But Tutti's accounts may differ only in case.

**Fix.** A name with capitals is read in lower case only if that form alone has jobs, and the parent says that the site has no such account.

**What failed** (1242). We first went by the jobs in the listing, to spare the API a field. A second tester showed that `squeue -A Bio` then listed bio's jobs whenever Bio had none, and a script can cancel those.

**Cost.** Such a name then takes one more question, and needs the parent.

**Turned down.** Refusing such a pair in the site file would stop a site that the last release runs.

**Test.** `TestAccountsThatDifferOnlyInCaseAreKeptApart`.
