# A workflow got go on a node that Slurm showed as not responding, and failed for good

**Found by** a tester, which is a model, on real Slurm, in reading [the fix](bug-753-restart-of-slurmctld-costs-starts.md) that caused it. The same fix kept a dead node in a distant hold while a lower job took the only idle one, which moved T by 10 hours (882).

**Cause.** That fix went beyond its bug. A restart shows nodes as `unknown`, and we spared those that are marked as not responding too, on a guess from the code that they would mostly come back.

**Fix.** Only a node that Slurm has yet to ask is spared. One that does not respond is replaced at once, as in the last release.

**Test.** `TestOnlyANodeThatSlurmHasYetToAskIsUnheard`.
