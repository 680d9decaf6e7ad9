# F101: an `sbatch` whose lost job had expired failed for ever

**Found by.** A model tester, at 1eb30806.

**How it showed.** A monthly command never submitted again.

**Cause.** The refusal left the note for the next try.

**Fix.** It ends the note, and says so.

**Test.** `TestTheNoteOfAnExpiredJobFailsOneCommand`.
