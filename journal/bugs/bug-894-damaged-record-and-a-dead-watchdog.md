# An agent dropped a damaged record whose watchdog was dead, and the next job ran beside the old one's processes

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-840-damaged-record-stops-the-agent.md) that caused it.

**Cause.** That fix counts on the watchdog to stop a script whose record has gone. With none, the record was the only place that had the script's mark.

**Fix.** A damaged record is dropped only while its watchdog lives. Otherwise the agent refuses to start, as in the last release, and says what to do.

**Test.** `TestADamagedRecordWithNoWatchdogKeepsTheAgentFromStarting`.

**What is left.** If the record is lost altogether and the watchdog is killed too, the node is shared, as in the last release. Nothing then shows that a script was there. `TestKnownAScriptOutlivesTheLossOfBothItsRecordAndItsWatchdog` is expected to fail.

**Later.** A new agent now [kills what it has no record of](../what-a-node-keeps-of-a-job.md).
