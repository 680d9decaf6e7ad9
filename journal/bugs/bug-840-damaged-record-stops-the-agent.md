# One script's damaged record kept `down` from stopping any of its agent's scripts

**Found by** a tester, which is a model, as a lead. A developer, also a model, reproduced it on real processes.

**How it showed.** A `charge` file was cut short. `down` failed and left both of the agent's scripts running, and the agent could not start. A file that was cut between two fields still parsed, and the program panicked.

**Cause.** Taking charge of the scripts gave up at the first record that could not be read.

**Fix.** A record that does not parse, or lacks fields that every record has, is removed. The rule for a lost disk then applies: the watchdog stops the script and
writes the record again, and the agent offers no node until then. A record of a newer format is still refused, and so is one that the system fails to read.

**Cost.** If the watchdog is gone too, the agent [must not start](bug-894-damaged-record-and-a-dead-watchdog.md). Records have no checksum, so damage that leaves a well-formed one is not noticed.

**Test.** `TestADamagedRecordCountsAsLost`. `TestARecordOfANewerFormatIsKept` guards the refusal.
