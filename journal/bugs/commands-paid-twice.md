# `transfer` and `poll create` paid again when they were run again

**Showed.** After a lost reply or a kill the command could only say to look at the balance or the list of polls. Run again, it signed a new write and
paid again.

**Cause.** The signed write lived only in memory.

**Fix.** The write is saved before it is sent, beside the key or in `--payments`, in a file named for what the command asks. The same command sends
those bytes again, and signs anew only if the network has refused them for good. An unknown outcome exits with 4. The file is deleted once the outcome
is printed, and for `poll create` once the passes are written too. A damaged file stops the command.

**Cost.** Two synced changes to a folder for each payment, which must be writable. Identical commands take turns. After an exit with 4, the next
identical command is taken for the same payment, however much later; it says so, and has `resumed` in its JSON.

**Test.** These fail on version 2.0:

    go test ./internal/cli -run 'TestATransferThatIsRunAgainPaysOnce|TestACreateThatIsRunAgainPaysOnce|TestASavedPaymentThatWasNeverMadeIsPaidAnew'
