# Charging for stage-ins

A stage-in runs a user's code on all of a piece's nodes, for up to 6 h. Fair-share counted that and the history did not, so `tutti usage` showed 40 node-seconds for a job that had had 7,000.

| Option | Against it |
| --- | --- |
| Add it to the run's charge | An attempt that is cancelled, fails its stage-in or is given up has no run. Those are the cases that can be abused |
| Have the cluster keep a bill of its own | A workflow's charge would be in two histories |
| **The hold's last report has it, and the parent adds that as it does an earlier attempt** | Reports are repeated, so the parent keeps a mark for each, which expires with the job |

The same entry names the node and the files of a stage-in that failed, so `tutti output` can read them there. For a bridge it works the names out, and needs a shared folder.

The explorer had allowed fair-share to exceed the history by the stage-ins. It now demands that they agree, and both judges expect the stage-ins in the history.

**What is left.** A leader that dies has not charged for its last minute.

**On a Slurm cluster** a stage-in was at first only in Slurm's accounts. A bridge now sends the same report. It counts from its order to the pilot's last word before go, or before the pilot is dropped.
