# E21: an agent's restart ended interactive jobs, visits and tunnels

**Found by.** The manual admitted it, and a model tester showed it at 1eb30806.

**How it showed.** A restart, as in an upgrade, failed `salloc` at once, ended `tutti exec`, and reset a tunnel's connections.

**Cause.** A node's end of each tether, with its numbering and its unsent bytes, was in the agent's memory.

**Fix.** A process of its own, a *porter*, carries each visit, and each script's tunnels. It calls the boards with the agent's credential, and rereads the revocations that the agent saves. A new agent finds a script's porter at an abstract address, and replaces one that has died.
The watchdog was the other place for this, but it ends with its job, and last bytes may take an hour more. A pilot is never restarted, so it has no porters.
The cost is one more process for each visit, and for each script with a far piece. A restart forgets the count of an owner's visits.

**Test.** `TestAnInteractiveJobAndAVisitOutliveTheirAgent` and `TestATunnelsConnectionsOutliveBothAgents`.
