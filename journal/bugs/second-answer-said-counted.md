# A second answer was told that it was counted

**Showed.** `vote LINK No` after `vote LINK Yes` exited with 0, and printed "was counted".

**Cause.** The command sent the saved ballot again, and could not tell whether it held the answers given now.

**Fix.** Beside the ballot it keeps two HMACs under the pass: of the answers as typed, which needs no network, and as parsed. Other answers are refused, and nothing is sent. Without the marks the ballot is sent, but a command with answers exits with 3.

Keeping the answers, or a plain hash, would show the vote to whoever reads the folder. Deriving the ballot's randomness from the pass needs no file, but would show every vote to the organiser. Refusing every second run would break "run the same command again".

**Cost.** Whoever has both the file and the pass can try every answer. Any way of telling the same command from another allows that.

**Left.** An independent list of the promises counts that as a leak by default. The command itself is the leak: it must give a receipt for the same answers and refuse others, so whoever can run it in that folder can guess.
Deleting the marks once there is a receipt would end that. But a script that lost the output would then be told that a counted vote was refused. So at first they stayed for good.

**Tried.** Each of these was built, and run against the command's twelve tests of votes and standing links.

| Change | Does it hide the vote? | What broke |
|---|---|---|
| Delete the marks at the receipt, and refuse any answers after it | Yes | Two tests: a counted vote that is run again exits with 3 |
| The same, and give any answers the receipt | Yes | One test: other answers are told that they were counted, which was this bug |
| Key the marks with a secret that is kept outside the folder | Only from somebody who has the folder and not the account | One test: a run that lacks the secret does not send a saved ballot for the very same answers |

No fix keeps both promises. If the same answers get the receipt and others do not, whoever has all that the command reads can run it once for each answer.

**So their life is bounded.** Once a ballot has its verdict, and that has been printed, its marks are keyed anew with a secret in the login's runtime folder, which is in memory. A rerun in that login works as before.
After it the folder and the pass show nothing, a rerun with answers exits with 3, and one without them gives the receipt. `--change` then makes a new change [of the folder's own last one](repeat-in-a-later-login.md), where it would have taken the last for a repeat and refused every other.

Deleting them wherever `XDG_RUNTIME_DIR` is unset was the first plan. That is every container and every Mac, so most scripts would have lost their rerun. There the secret lasts until a restart, in `/dev/shm` or the user's temporary folder. Only Windows deletes them.
A ballot that never gets its verdict keeps its marks, since they are what lets the same command send it.
An independent test killed the command 60 times as it wrote. Six kills left a ballot's temporary file beside its marks, which were never locked, since the next run made another ballot. A verdict now deletes such files, and a notice's: `TestAVerdictClearsWhatAKillLeftHalfSaved`.

The shell's history was the worse leak, since it had the answers in plain text, and the pass beside them. On a terminal, `vote` now asks for both.

**Tests.** `go test ./internal/cli/votecmd -run 'TestASecondAnswer|ShowNoVoteAfterTheirLogin|AtATerminal'`.
