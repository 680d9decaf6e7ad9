# T22-3: a find whose report is lost

**Found by.** A model tester, whose other eight finds came from trying fixes.

**What is lost.** Its report and its script. No commit's message, no version of any file and no kept list names this id, so its title, harm and steps are not known for certain.

**What it probably was.** 2c09d699 dealt with that tester's finds, and its changes to the journal name all of T22-1 to T22-9 but this one. It answers just one find that has no id: sound steps failed after 700ac7f7, which read a wrapper's text for `env -i` before an MPI program. [E31](bug-E31-worlds-of-one.md) lists them: a copy of such a script, another branch of it, and `env -i ./world --version`. That this was T22-3 is inferred only by elimination.

**Fix.** If so, 2c09d699 undid 700ac7f7. Such a step only warns, and E31 is open again.

**Test.** None was added for those three steps. `TestRealMPIWrapperThatEmptiesTheEnvironmentGetsAWarning` shows the warning. If T22-3 was something else, nothing shows whether it is fixed.
