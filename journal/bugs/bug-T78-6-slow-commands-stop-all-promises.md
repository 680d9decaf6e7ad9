# T78-6: with slow commands, a bridge promises nothing

A model tester delayed each of Slurm's commands by 2 s. A root bridge and an Operator's then promised no start on an idle cluster, for as long as was watched. At 0.5 s they worked, and so did a plain account's at 6 s.

**Cause, as read.** The clerk's visit runs its commands in turn, and reads the settings again every 30 s. The pulse of 18 s then lapses, and the reaper cancels a live bridge's jobs. The pulse is renewed during a visit only while there is a hold.

**Open.** No fix has been tried.
