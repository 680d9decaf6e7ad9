# A login bash skipped a `BASH_ENV` that began with `~user/`

**Found by** a tester, which is a model, on real processes, in reading the fix to bug 911. The last release does the same.

**Cause.** The file that reads it in bash's place expanded only `~/`.

**Fix.** Such a prefix is left out of quotes, for bash to expand.

**Test.** Two more names in the table of shells, whose oracle is the shell alone.
