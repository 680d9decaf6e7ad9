# A restore from the authority alone could not be repeated once it was cut short

**Found by** a tester, which is a model, by reading. A developer, also a model, reproduced it on real processes, by making one write fail.

**How it showed.** The site had been edited since the backup. The restore stopped just after it had written `site.toml`, and every later one said that the nodes had changed.

**Cause.** Only a folder with no site file has its authority wound back to the backup's edits. The authority was saved last, so the second try found the backup's site file beside an authority that knew of later edits.

**Fix.** A restore saves the authority before the site file. One that is wound back suits both the backup's files and any later ones.

**Cost.** One more small write.

**Test.** `TestARestoreFromTheAuthorityAloneCanBeRepeated`.
