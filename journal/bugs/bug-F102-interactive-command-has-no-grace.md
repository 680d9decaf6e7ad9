# F102: an interactive command had half a second of grace

**Found by.** A model tester, at 1eb30806.

**How it showed.** A program under `salloc` or `srun` was killed while it saved its work, whatever `--grace` said.

**Cause.** A visit's supervisor had a timer of its own, so that an idle shell would not delay a job's end. A terminal was also hung up along with the SIGTERM, which kills a program that handles only that.

**Fix.** The timer is gone, so a visit ends as any step does. A terminal's shells are halted at once, and hung up when its other programs have ended. A shell leads its group and ignores SIGTSTP. SIGTERM alone would not tell a shell, since bash has a handler for it at its prompt.

**Test.** `TestAnInteractiveCommandHasItsJobsGrace`.

**What a tester then found.** 5a2930ca only put off the hangup, so a cancelled shell went on to its next command, which was an `rm` (T4-2). It also took all that ignores SIGTSTP for a shell, as a program in `$(...)` does (T4-7). `TestACancelledShellLetsItsProgramSaveAndGoesNoFurther` shows both.

**And a second tester.** The halt raced with the program's SIGTERM, and lost 14 times in 20 (T8-1). It is now part of the same walk, which takes parents first. A halted shell also waited without bound, and so was killed before its `EXIT` trap (T8-3). It is hung up 1 s before the grace ends. `TestACancelledShellRunsItsTrapAndNoOtherCommand` has both.
