# A folder of the first format had no guard against a gap

**Found by** a model helper, reading Pebble's source for [the chain of writes](../library-assumptions.md#a-gap-in-the-middle).

**How it showed.** Pebble can open a damaged folder with its latest writes and without some earlier ones. The chain catches that, but
format 1 wrote none. Such a folder opened with rows missing, and could lead.

**Cause.** The chain begins with the write that raises the format, and says nothing of those before.

**Fix.** Data from an earlier format is checked against its own log at each opening, until it has recovered once. Every entry must be
there, and every row that the log changes must be as the log left it. A lost write took entries or rows with it, so it shows. The write that
raises the format is then flushed. Later damage to what came before takes that write too, so the folder is old again, and is checked again.

**Left.** A gap that took only the staged rows of a snapshot leaves no trace in the log, and format 1 kept nothing else to compare with.
That is a known issue, which `TestKnownAFolderOfTheFirstFormatLosesARowThatItsLogLacks` shows.

**Test.** `TestAFolderOfTheFirstFormatWithAGapIsRefused`. The stored fixtures show that sound folders of every format pass.

**Cost.** The first start after an upgrade reads the log twice, which is about 64 MiB.

**Later.** Replicas [compare their rows](../data-that-has-gone-back.md#beside-it) first.
