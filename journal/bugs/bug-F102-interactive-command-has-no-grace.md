# F102: an interactive command had half a second of grace

**Found by.** A model tester, at 1eb30806.

**How it showed.** A program under `salloc` or `srun` was killed while it saved its work, whatever `--grace` said.

**Cause.** A visit's supervisor had a timer of its own, so that an idle shell would not delay a job's end. A terminal was also hung up along with the SIGTERM, which kills a program that handles only that.

**Fix.** The timer is gone, so a visit ends as any step does. A terminal is hung up once all that is left on it ignores SIGTERM or SIGTSTP. SIGTERM alone would not tell a shell, since bash has a handler for it at its prompt.

**Test.** `TestAnInteractiveCommandHasItsJobsGrace`.
