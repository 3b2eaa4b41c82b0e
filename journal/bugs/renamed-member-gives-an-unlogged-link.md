# A deputy took a member's link by changing their name, and the log counted nothing

**Found by** an independent test of version 4.0.

**Showed.** On a roll with member numbers, whose sign-in goes by a claim, a deputy put their own claim in a member's row, signed in, voted, and put the name back. The log had two entries that named nobody, and every count stayed at zero.

**Cause.** With member numbers a new name keeps its link, and the log passed over such corrections. So it did over a first name for a member who had none.

**Fix.** The log names each renaming, and the store notes the member. When a sign-in site then finds that member by name for a new account, it logs the link as sent elsewhere before it shows it.

**Not chosen.** Counting each renaming would put every corrected spelling on the certificate. The console cannot tell whether sign-in goes by names, or will later.

**Cost.** One small table. A site that runs on a copy of the store writes to that copy's log.

**Test.** `TestALinkThatGoesByAChangedNameIsCounted` in `internal/organiser`.
