# T71-1, T71-2, T71-3: a hung or full disk under an agent hid an end, repeated a job, or stopped one for good

**Found by** a tester, which is a model.

**How it showed.** With the disk hung, a piece's failure went untold, and a completed job left no receipt and ran again. With a copy-on-write disk full, a restarted agent stopped a sound script, which then timed out.

**Cause.** A watchdog's sign of life was a file. When that went stale, its agent took it for stalled. It then wrote its sightings to the same disk, on the goroutine that passes news on, or froze the script in its stead. A receipt waited for its copy on that disk.

**Fix.** The sign of life and the sightings are in the watchdog's memory. The file only dates a death. A receipt waits 0.25 s for its copy, and a record that cannot be read does not count as forgotten.

**Test.** `TestAHungDiskHoldsUpNeitherTheNewsOfAnEndNorItsReceipt`.

**What it costs, and what stays.** One more descriptor for each script, in its watchdog and its agent. Signals and cues still wait for a disk that hangs.
