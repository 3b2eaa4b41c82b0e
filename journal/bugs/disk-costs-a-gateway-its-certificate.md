# A damaged file or a full disk cost a gateway its certificate

**Found by.** Reading, in a search for the faults of [boxes](full-disk-shuts-a-box.md) and [members](one-key-file-stops-a-member.md) elsewhere. It was not shown on real processes.

**Cause.** The ACME library gives up at a file that it cannot read, or whose key it cannot parse. It drops a renewed certificate that it cannot save, so the old one runs out.

**Fix.** Such a file counts as missing. What cannot be saved is served from memory, with a warning, and saved once it can be. A gateway writes nothing else.

**Also read.** An unreadable `eras.json` stops no box or member: they warn, and get the records from the replicas.

**Test.** `TestWhatAFullDiskRefusesIsUsedAndSavedLater`, `TestWhatIsDamagedOrUnreadableIsOrderedAgain`
