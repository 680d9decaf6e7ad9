# Bug F120: `power_off` for a removed node was aimed at the leader's machine

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** It was given no host list and `TUTTI_HOST=127.0.0.1`. Its success lifted the fence, and two attempts ran at once.

**Cause.** The site file no longer says where the agent is, and the host list left removed nodes out.

**Fix.** No machine is switched off for a share on a removed node. Its job waits for the fence, or for `tutti dead`.

**Not chosen.** The roster could keep the host. But a machine that has left the file may be another cluster's by now.

**Test.** `TestTheMachineOfARemovedNodeIsNotSwitchedOff`.
