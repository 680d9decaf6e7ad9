# `tutti down` during a restart left a replica running

**Found by** a model helper reading the code. The test reproduced it on real processes.

**How it showed.** `down` reported success, and the restart then started the replica that it had just stopped.

**Cause.** `down` takes no lock, since it must work while a demo holds the folder. It saw only what ran at that moment.

**Fix.** A launcher holds one lock while it starts processes, and watches another, which `down` takes. It then kills what it has started and gives up, and only then does `down` sweep.

**Test.** `TestDownEndsARestart`.

**Cost.** Two empty files in `processes`.
