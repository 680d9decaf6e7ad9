# `SLURM_TIME_FORMAT` was only partly followed

**Found by** a tester, which is a model, as a lead. A test then showed it.

**How it showed.** `%D`, `%I` and `%p` were printed as written, and `relative` was ignored.

**Cause.** The table had 19 conversions.

**Fix.** It has those of the C locale, with flags for padding, and `relative`. A library would have been one more dependency for one variable.

**Test.** `TestTimeFormatsAreStrftimes`.
