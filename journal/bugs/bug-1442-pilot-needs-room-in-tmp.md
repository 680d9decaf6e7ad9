# A piece never started on a Slurm node whose `/tmp` was full

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1034-script-empties-its-tmpdir.md) that caused it.

**Cause.** That fix fell back on `TMPDIR` only if no folder could be made in `/tmp`, and an empty folder takes no room.

**Fix.** It also tries to write 64 KiB there.

**Turned down.** A hidden folder of `TMPDIR` alone, since a script may remove that whole.

**Test.** `TestAPilotsRecordIsInTMPDIROnlyIfTmpHasNoRoom`.
