# A second `sbatch` after a lost answer made a second job

**Found by** a model, in earlier work, which left it as a limit in the manual.

**How it showed.** The repeat made a second job if the first command had been killed, as Parsl does after 10 s, if an hour had passed, or if the
job's name differed.

**Cause.** The key was noted only when the command gave up by itself, and the note was dropped after an hour. It was filed under a digest of the
finished spec, which also changes with the site.

**Fix.** The note is written before the try is sent, and locked until the answer comes. So a note that nobody has locked is a try with no answer, and
equal commands at the same moment still make a job each. It is filed under a digest of the command, and never lapses. Since an equal command may
be meant as a new job much later, the one that takes a note warns, and says when its job was submitted and how it stands.

Three races each gave two intended jobs one key, and were closed before the code ran: a new note is locked before it gets its name, a taker
renames the note and so fails if its owner has just removed it, and a note in use is never taken from another host, where a lock may not show.

That left a second job after a kill on another login node. An `sbatch` has its note for at most 8 s, so an equal command now waits for another host's note to go, and takes one that stays for 10 s.
No clock of another machine is read. A command that was stopped for that long has timed out, and so shares its job like any that had no answer.

**Tests.** `TestANoteOfAnotherHostIsTakenOnlyIfItOutlivesItsCommand`, `TestANoteGoesToTheNextCommandOnlyIfItsTryHadNoAnswer` and `TestEqualCommandsAtOnceShareNoKey`. They replace the test that an old note is dropped.

**Cost.** Each `sbatch` makes and removes an empty file. Two faults of this fix were mended: [an old note](bug-234-old-note-swallows-an-sbatch.md) and [the last release's notes](bug-237-notes-across-an-upgrade.md).

**What cannot be fixed.** A command with another name is another job: tools submit jobs that differ in nothing else on purpose, and `sbatch` has no
option for a key. `tutti submit --key` is the way to say that two commands are one.
That breaks no promise, which is only for an equal command.
