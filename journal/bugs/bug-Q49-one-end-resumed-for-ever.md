# Q49: a workflow waited for ever after its reader's porter was killed

**Found by** a full run of CI, in `TestAWorkflowFailsIfEitherPorterDiesWithLastBytesForAService/the_reader's`.

**How it showed.** The workflow neither completed nor failed. With six copies of the test on four cores, 6 runs of 57 hung.

**Cause.** When a tether's ends meet again, each says how many bytes it has had, and checks the other's count against what it has written. The new porter had written nothing, so it
refused the sender's count, and hung up without a word. The sender checked the new porter's count of zero. If the dead porter had acknowledged a byte, that failed too, and the tunnel ended.
If it had been killed before its first acknowledgement, zero fitted. The sender took the hang-up for a broken link, and called again.
The roll call that finds a departed end never fired, since each short meeting reset the time for which the ends had been apart.

**Fix.** An end that cannot resume sends a frame that no end accepts, and reads until the other hangs up. So a stream fails at both ends or at neither. Earlier versions refuse that frame too,
so the protocol is unchanged.

**Not chosen.** Ending the stream with its usual last frame would have let a reader take a part for the whole. Sending both counts would have changed the protocol between partners.

**Test.** `TestAStreamFailsAtBothEndsIfEitherCannotResumeIt` hangs without the fix. With it, the test above passed 90 runs of 90, under the same load.
