# An agent that a restore missed ignored the restored scheduler

**Found by** a model tester, on real processes with a folder for each machine.

**How it showed.** One node was paused while the site was stopped and restored. It woke, connected to every new replica, and stayed `down`.

**Cause.** A session ignores any term below one that it has seen, which keeps a deposed leader out. A restore began again at term 1.

**Fix.** A group that may have forgotten terms starts from the date, at 1,000 terms a second. Raft allows any jump, and no safety rests
on it: with a clock that is behind, the agent waits for its own restart as before.

| Option | Against it |
| --- | --- |
| Forget a term after some silence | Lets a deposed leader that was paused back in |
| Have the leader adopt the term that an agent has seen | Any one node could then force elections |

**Test.** `TestAnAgentHearsAGroupThatHasForgottenItsTerms/restored`.

**Cost.** Terms have 13 digits after a restore.
