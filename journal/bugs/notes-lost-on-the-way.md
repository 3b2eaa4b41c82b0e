# The count of voters left in line was lost on its way to results and audits

**Showed.** The log said that a gateway had left 7 voters in line. Whoever had waited for the result got no warning. One gateway
of three hid it from `results` and from `audit`. The second verifier never showed it.

**Cause.** `Await` did not fetch the notes, and their absence was taken on one gateway's word.

**Fix.** The warning itself now follows from the seal. For the count, `Await` fetches the notes as `Result` does. Where one is
missing a second gateway is asked, and the fuller answer is kept, in results, audits, exports and the second verifier. A note that
is given twice is a false answer. The second verifier prints the warning.

**Cost.** After a lapse, one or two more calls; a second's wait if no other gateway is up; and up to 15 s if one is up and does
not answer.

**Test.** `go test ./audit -run TestTheWarningOfVotersLeftInLineIsLost`. It now wants the count as well as the warning, and
tries an export and the second verifier.
