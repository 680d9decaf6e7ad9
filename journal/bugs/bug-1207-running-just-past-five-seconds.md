# A job was shown as running 5.003 s after its end

**Found by** the outside check, with the plan `lone` and seed 1, in one of 252,658 calls.

**How it showed.** A script ended, and its machine was frozen 15 ms later, before the agent had heard of that.

**Cause.** A job is `unknown` after 5 s of silence, and the promise is 5 s from its end. The agent's last word can be a little later than an end that it does not mention, so there was no margin.
We first suspected the shorter wait of a new leader, which had just been made, but no leader had changed.

**Fix.** It is `unknown` a quarter of a second sooner.

**Test.** `TestARunIsUnknownWithinFiveSecondsOfAnEndThatWasInFlight`. `TestARunningJobNamesItsSilentNodes` wanted `running` at 4.9 s, and now does at 4.7 s.
