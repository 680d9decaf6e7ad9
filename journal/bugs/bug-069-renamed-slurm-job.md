# A renamed Slurm job was taken for lost

**Found by** a tester, which was a model. A piece's script ran `scontrol update JobName=` on its own job. The workflow was killed as
for a failed node, and ran again.

**Cause.** The bridge knew its jobs only by their names, and the owner may change a name at any time. The renamed job looked like a
stranger's, so the pilot's job was "no longer known".

**Fix.** When a scan first shows a pilot, its number and submit time are saved with the piece. That is always before go, since a pilot
is not at its gate until a scan has shown it. Each scan is told those, and gives such a job its label under any name. The number alone
would not do, because Slurm gives numbers out again after a crash. Cancelling and prolonging now check the name that the scan saw, and the owner.

I first looked for a mark in Slurm that an owner cannot change, so that the reaper could use it too. The comment and the folder are the
owner's. The admin's comment is the site's, and needs a second command. The reservation's name is dropped from a job when the reservation goes,
and is shared by any job that the owner puts there. So the reaper still goes by names. It leaves running pilots alone anyway, and Slurm
purges their reservations within a minute of their end.

**Cost.** Two fields in a bridge's row. A piece that runs through the upgrade gets them at the first scan.

**Tests.** `TestAKnownJobKeepsItsLabelUnderAnyName`, and on real Slurm `TestBridgeRunsOnceWhateverAScriptDoesToItsJob`.
