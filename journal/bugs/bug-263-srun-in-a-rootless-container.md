# `srun` is refused inside a container with its own user and PID namespaces

**Found by** a tester, which is a model, in reading new fixes. The last release runs it. The message blames another user, which is untrue.

**Cause.** `srun` now checks who listens in the watchdog's place, and from there the kernel gives neither its process nor its user. It is the price of [that fix](bug-058-stranger-in-the-watchdogs-place.md).

**Fix.** The watchdog has a second socket, the witness, on which the launcher calls `listen` once it has become the owner. Linux tells
callers who last did that, and the owner is the one user that such a container always knows. A caller that cannot identify the first listener asks
the witness. A watchdog keeps all its addresses while it lives, so a true witness shows that the first answer was the watchdog's too.

| option | against it |
| --- | --- |
| trust any listener that cannot be identified | A stranger looks the same, and would be sent the step's environment and input. |
| listen as the owner at the first address | `sudo srun` would then see another user there. |
| a secret in the environment | Containers are often given only chosen variables, and it would travel to later jobs. |

**Tests.** `TestAStepReachesARootWatchdogFromARootlessContainer`. `TestAnotherUserIsNotTakenForTheWatchdog` now has a false witness too.

**Cost.** One socket for each script. A watchdog of the last release has no witness, and gives its address up early. So a script that runs through
the upgrade is still refused, if it calls the new `srun` from such a container.
