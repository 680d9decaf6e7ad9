# Of workflows that came to their gates together, only one was brought forward

**Found by** the explorer, in virtual time: `--slurm` seed 7007066.

**How it showed.** Three workflows on one Slurm cluster were at their gates 9 s before T, with no fault. One started 2 s later. The others kept T, and their nodes stood idle at their owners' cost.

**Cause.** A part at its gate was quoted just its own nodes as its room. The parent takes out of a quote the holds that it has sent since it asked, and so took the first workflow's move out of the others' own nodes.

**Fix.** Such a part is quoted more room than any holds could take.

**Test.** That seed, in `TestSeedsWithSlurmThatOnceFailed`.

**Cost.** None.
