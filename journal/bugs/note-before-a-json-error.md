# A vote that was run again put a note before its JSON error

**Found by.** An independent check of clients' records, on real processes at e54c7b25.

**Showed.** `vote --json` on a standing link, with a ballot that had no receipt, wrote "Carrying on with poll" to standard error, where a program expects only an error.

**Cause and fix.** That note did not look at `--json`, and now does. Those about a file that cannot be saved or read still appear, since the voter must act on them.

**Test.** `TestAVoteThatCarriesOnWritesNoNoteUnderJSON`.
