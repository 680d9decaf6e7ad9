# T4-5: `sbatch --repeat` after the upgrade made a second job

**Found by.** A model tester.

**How it showed.** The command with no answer was the last release's.

**Cause.** F95's fix changed the origin, which names a note.

**Fix.** A command that finds no note looks for one under its origin of format 6, and then uses that origin.

**Test.** `TestARepeatFindsANoteOfFormat6`.
