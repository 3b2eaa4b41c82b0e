# A later run sent the ballot of a wrong guess

**Found by** an independent test of the voter's command.

**Showed.** A member's vote for a short motion named no poll, and reached nobody. Run again after the motion had ended, it guessed the roll's long poll, saved a ballot, and was killed before the guess was confirmed.
A third run with no answers sent that ballot, and it was counted in the long poll. So did a run at a terminal that was meant to ask for the long poll's answers, even after a run in between had said "nothing was cast".

**Cause.** The doubt was in memory and in `.tried`, which only a run with answers and no `--poll` reads, and which any refusal deletes. The ballot outlived both, and looked like any other.

**Fix.** A guessed ballot is saved with a `.guessed` file, which has the time of the first try and is deleted before the upload. Any run that finds it confirms the guess as of that time, and deletes the ballot if it was wrong.
A run that gives both the poll and the same answers needs no confirmation.

| Not chosen | Why |
|---|---|
| Save a guessed ballot only once it is confirmed | Its tickets would be lost with a kill, and so would a voter who waits out an outage at the close |
| Take a missing `.pending` for the doubt | That file can name an earlier poll, and has no time |

**Cost.** One more write for a guess. A guess that version 3.1 left unconfirmed has no such file, and is sent as before.

**Tests.** `TestNoLaterRunSendsTheBallotOfAWrongGuess` fails without the fix. `TestALaterRunSendsTheBallotOfARightGuess` and `TestNamingThePollSendsTheBallotOfAnyGuess` hold the other side.
