# One gateway faked a close, or chose it

**Found by.** An independent test of what each party is trusted for.

**Showed.** With the proof cut short before a move, `poll close` said "closed" of polls that went on taking votes. With 200 s added to its time, it signed that close in 6 runs of 10.

**Cause.** That a record had no later leaf, and the time, were the first gateway's word.

**Fix.** A record that is not final is the later of two. Closes are tried by both gateways' times, nearest first, since the ledger refuses one that is too near. Taking only the earlier time would have let a slow liar block every close. A liar's low turnout could block it too, so the turnout that allows the close is taken, and the ledger decides.

**Cost.** Two more round trips before a close is signed.

**Test.** `TestAPollRunsItsCourseBesideOneLiar`, `TestTheModuleActsOnNoLoneWord`
