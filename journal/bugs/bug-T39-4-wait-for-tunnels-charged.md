# T39-4: a completed piece was charged for its wait if its agent restarted

**Found by** a tester, which is a model.

**How it showed.** A model that used 2.5 node-seconds waited 15 s for a far service. Its agents restarted, and it was charged 32.

**Cause.** A share whose agent has restarted, or is written off, is charged at least up to that agent's last message. A sender's end is held back for its tunnels, so that may be long after its exit.

**Fix.** For such a script, that time ends at the exit which has been heard. This covers a machine that dies in the wait, too.

**Wrong guess.** I first bounded it by `ScriptEnded`, which is set only by the end that is held back.

**Test.** `TestAScriptsWaitForItsTunnelsIsFreeThoughItsAgentRestarts`.
