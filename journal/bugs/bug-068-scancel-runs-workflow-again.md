# `scancel` of a piece ran its workflow again

**Found by** a tester, which was a model. With an epilog of 8 s, or with the bridge paused for 8 s, a piece that its owner cancelled in Slurm
counted as a failed node.

**Cause.** To its pilot, `scancel` is a SIGTERM like that of a node's shutdown. Only Slurm knows the difference, and it shows `COMPLETING`
until the epilog is over. The bridge waited 5 s from the script's end for Slurm's verdict, and then fixed the outcome for good. After a pause the 5 s
had passed before it had looked at all. A release from the parent also overrode Slurm's verdict.

**Fix.** No time-out settles an outcome now. It is provisional until a scan that began after the pilot's word shows the job still running, or over.
A provisional outcome stops the partners, but the piece does not end, so the parent decides nothing. The pilot is kept until that scan, which
is begun at once, so a plain failure is settled in milliseconds where it took a second or more. The bridge cancels a job only after it has settled, so it can never take its own
cancel for the owner's, and needs no record of its cancels. With the controller down, a failure still settles after 5 s if the pilot is there to say that it has had no signal.

**What failed.**

- `squeue --states=CANCELLED` is no way round: from my memory of Slurm's source, the filter's treatment of a completing job differs between versions. I did not rely on it.
- I first compared the scan's time with that of the pilot's call. With `>` the scan that the call itself began never counted, and with `>=` one from
  just before did. The seeded test showed the second at once. Scans are now counted.
- I also let a failure stand if it was dated before the bridge had given up on the pilot. The test showed that this hid a verdict of Slurm's that came in between.
- While it waited for Slurm, my first version showed the workflow as `running`, with nothing of it alive. The explorer failed one seed of 300 for that. It is now `unknown`.

**Cost.** After a SIGTERM, a piece's end is reported only when Slurm's epilog is over or its controller is back. Its reservation goes before that. Two fields in a row.

**Tests.** `TestSlurmsVerdictCountsWheneverItComes` shuffles the pilot's word, Slurm's return, the job's end, a release and a change of leader, over 300 seeds.
`TestBridgeWaitsOutAnEpilogForSlurmsVerdict` uses real Slurm.
