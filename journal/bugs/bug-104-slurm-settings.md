# Settings under which nothing started on Slurm

**Found by** a tester, which was a model. Five set-ups in which a plain job runs left every workflow waiting for ever, with no cause or a false one.
The project's own clusters all had Slurm's defaults.

| Set-up | Cause | Fix |
| --- | --- | --- |
| `MaxMemPerCPU` | Every job asked for `--mem=0`, which is over the cap. | Ask for what the cap allows on the piece's nodes. |
| `PrivateData=nodes` | The pilot asked `sinfo` for its node's address, as its owner. | The bridge, which is root, takes it from its scan. |
| `EnforcePartLimits` | The probe asked for all of a part's nodes as one job. | It is as wide as the widest piece. |
| names like `ash1-ib` | 22.05 reads no text after a range. | Such names are listed one by one. |
| a full `/tmp` | The same node was chosen each time. | The owner's workflows avoid it for an hour, if they fit without it. |

Trying the neighbours on real Slurm found three more. With `MaxMemPerNode`, a job with `--mem=0` is taken and never starts. With either cap, a job
that names no memory may be refused, and a receipt named none. A piece below the partition's `MinNodes` waited for ever, and now fails at once.
A workflow whose hold was given up now shows that reason while it waits.

**What failed.** I expected a full `/tmp` to fail in `mktemp`, before the gate, and wrote the avoidance for troubles there. The tester's script still failed: an empty folder
needs no block, so the pilot came to its gate and failed only at the launch. Both kinds now count.

I chose not to avoid a node for everyone. What a pilot says is its owner's word, and one user could then keep nodes from the others. So each user loses one start to such a node, each hour.

**Cost.** A probe for several pieces ranks as its widest, so a size factor in Slurm's priority counts that piece and not the sum. The pilot's call has lost its host.

**Tests.** `TestAJobAsksForAllTheMemoryThatItMayHave`, `TestSlurmIsGivenNoTextAfterARange`, `TestNodeThatCannotLaunchIsNamedAndAvoided`, `TestNodeThatFailsALaunchAfterGoIsAvoided`,
`TestPieceThatIsTooNarrowForThePartitionIsRefused`, and on real Slurm `TestBridgeWorksUnderSettingsThatAPlainJobRunsUnder`.
