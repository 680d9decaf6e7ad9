# A new pilot under an old bridge started its piece, half blind

**Found by** two testers, which are models, in reading new fixes. With the new program on the nodes first, the piece had no address for its partners, took 2.5 s of silence for a lost node, and misnamed its receipt.

**Cause.** Pilot and bridge checked no version. I had noticed the receipt's name, and judged the window too short to matter. It lasts from installing the package to restarting the bridge.

**Fix.** A pilot whose ticket has no name gives up at its gate, and says why. Versions of different formats refuse each other everywhere else too. The workflow starts once the bridge is upgraded.

**Test.** `TestATicketOfAnOlderBridgeStartsNothing`.
