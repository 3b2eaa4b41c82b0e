# A restore dropped check-ins, and a motion was wrongly carried

**Found by** an independent test of version 4.0. A tester of that version also showed the faults of sign-ins, proxies and names below, on the real programs.

**Showed.** A console was moved back, by backup and restore, to a computer that had run last year's meeting. Of 15 who had checked in, the 10 who came last year too were dropped. A motion that needed two thirds of those present was carried with 6 votes.

**Cause.** A restore took the console for the later of the two, and let its rows win. That holds for an old backup, and not for a move back. Reading found the same in four more places, and tests showed each:

- An old console's check-ins outlasted a backup in which the meeting had ended.
- A link went back to the account that had signed in before it was replaced.
- Last year's end of the proxies took the place of this year's, so the console ended them all at once.
- The log kept the names of a roll that had been deleted on the other computer.

**Fix.** Departures have a table with their times, and the end of a meeting is a departure of everybody. The later of a coming and a going wins. Each is dated after the one that it undoes, so a slow clock changes nothing. Version 4.0's departures are dated from the log. Sign-ins go by their generation, and the proxies' end by the roll's revision, and the console asks the ledger before it ends them, since an old backup may have an end that was put off. A restore no longer guesses that an account keeps its link because its member's weight differs, and nor does a copy that catches up over several changes.

**Not chosen.** A new column, or a negative time, would have needed a new format of the store, since version 4.0 would misread either.

**Cost.** One small table. A restore writes the sign-ins again. Two copies that both take check-ins at once still go by their clocks.

**Tests.** Those in `internal/organiser/restore_test.go`.
