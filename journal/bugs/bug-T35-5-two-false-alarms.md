# T35-5: two false alarms of the outside check (one is open)

**Found by.** A model tester, with seed 9101, who traced both by reading.

**A second wait for a silent scheduler,** in `any`. A client may wait 2 s for a key's search once in an outage. The judge knew a client by its user's name, and under root the user's and the admin's are both `root`. The record now marks the admin's calls. `TestTheAdminsClientLearnsOfASilenceByItself` shows it, and still catches a client that waits twice.

**A charge of 23.4 node-seconds, for at most 12.9,** in `mixed` (open). One of the piece's `slurmd`s was dead, so its step never launched, and the script lasted until its SIGKILL. The judge goes by the script's last note, and knows nothing of that. We added no excuse: one for every dead `slurmd` would hide true overcharges, and the record lacks the script's real end. It has no test.
