# After a reset had lost ballots, the console and `poll voters` were wrong about who had voted

**Showed.** In a test. A voter whose ballot the reset had lost stayed marked as having voted, and so would get no reminder. The voters of the first batches after the reset were never marked. A restart did not cure it.

**Found by** looking for [the console's other mistake](console-across-a-reset.md) elsewhere.

**Cause.** The desk kept only how many batches it had read, and a reset gives their numbers out again.

**Fix.** It keeps a digest of the last one too, and reads that batch again at each refresh. It reads all anew if the log has another there, or if it has none and the ledger has been reset.

**Cost.** One more read at each refresh of a poll that has ballots. The console no longer follows a poll that it has seen to its end, so what it shows of that is of the lost log.

**Test.** `go test ./internal/organiser -run TestWhoHasVotedIsReadAgain` fails without the fix.
