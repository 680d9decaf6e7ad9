# A replaced node's old machine made jobs run twice at once

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** An agent's machine was replaced as the manual says, and the old one was switched on again. The two agents took the session from each other, and each denied the other's job.

**Cause.** The old credential stayed good, and an empty inventory looks like one after a reboot.

**Fix.** A credential from `credential --process` carries a signed revocation of that process's earlier ones, and spreads it when it first connects. Replicas keep it like any other. That holds for a replica's credential too.

To revoke when the credential is issued would need the site to be up, and would stop a process whose replacement is not ready.

**Cost.** The old machine needs a new credential if it is ever to take over again. Of two that are issued in one second, neither shuts out the other.

**Test.** `TestAReplacedMachineIsRefusedWhenItReturns`.
