# F112: a tunnel dropped what a finished script had sent

**Found by** a tester, which is a model. The far script listened 30 s late, or the link was down for as long. It got a part, and then hung.

**Cause.** The sender's end gave up 20 s after its script, and said nothing. On Slurm the bridge cancelled the pilot sooner still.

**Fix.** That end lasts until all has crossed, or the far piece has been out of reach for an hour, or for the script's limit if that is longer. It then closes its sessions, and the far end still serves what it has. A pilot says that it is delivering, and its piece ends once it no longer is.

**Cost.** A Slurm job may keep its nodes after its script, up to its limit. The first version also kept the tunnels of a script that was stopped, so the end of a partnership did not close them. An older test caught that. It also took one ping's answer for proof of delivery, and a test on busy cores got 20,480 of 200,000 bytes: yamux sends pings ahead of its queue. Pinging until three rounds had no data (e1c141f1) made that rarer, but proved nothing.

**The barrier.** The sender now queues yamux's go-away behind its frames, and the far end closes when it has read that far. Reading the code showed two more ways to the same loss, which are closed too. Yamux drops the streams that have yet to be accepted when a session ends, so no frame is read while one waits. And a port was closed with connections still in its queue, so those are taken first. Keeping the script's end from the bridge was not built: its lease would have stopped growing, and so would its partners'.

**After the pilot.** Nobody answered a far piece once the pilot had gone, so its reader hung, and so did any new connection. The bridge's machine now says that the piece has gone, and they are reset.

**A reader with a longer limit** could outlast that wait. The sender now waits for the workflow's longest limit and an hour, after which nobody is left to read. `TestACompletedScriptsBytesWaitForAsLongAsTheirReaderMayRun` shows that.

**Still open on Slurm.** The bytes are in the pilot, which Slurm ends at its limit, and the reader is then reset. Its nodes are promised to others from then on. A fix would hand the connection's state to the bridge's machine, and was not built.
`TestAPilotOutlastsAnOutageThatKeepsItsLastBytesBack` is expected to fail.

**Tests.** `TestBridgeAnswersForAPilotThatHasGone`, `TestAnEndClosesOnlyOnceTheFarOneHasEverything`, `TestATunnelKeepsAnEndedScriptsBytesForALateListener`, `TestAShortMessageOutlastsItsSendersTunnel`, and `TestBridgeKeepsAPilotUntilItsScriptsBytesHaveCrossed` on real Slurm.
