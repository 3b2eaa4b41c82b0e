# Version 2.0's audit faults a poll that was released with voters in line

**Showed.** On a network that 2.0 had founded, and that was then upgraded, a gateway was patched to release with one voter in line. Version 2.0's `audit` exited with 6, for `wrong seal` and `not in the log`, and so did its second verifier, live, for the seal.
Given this version's archive, both stopped at the unknown field. **This version's audit faulted the archive that 2.0 had exported,** which after the retention may be the only one.
Version 2.0's `vote`, `results` (with its warning) and `audit log` were right, and so were its operators.

**Found by** a tester of operations, by reading.

**Cause.** `Release.left_in_line` is signed, and marks the seal as cut short. Version 2.0 passes over a field that it does not know, and leaves it out of `poll.json`.

**Fix.** Both verifiers take a missing count from the archive's proof, so 2.0's archives are good.

**What is left.** Version 2.0's own verdict. No release can both mark the seal and pass its check, which derives the mark from lapses and held polls alone. Gateways could give no early release on a network that 2.0 founded,
but that would bring back [polls that fail in an overload](overload-fails-polls.md). A network that 2.1 founds is safe: 2.0 cannot read its genesis. The steps of the upgrade have auditors go first.

**The rest of what is new,** from the changes to proto/ and the rules:

| | To version 2.0 |
|---|---|
| `Revoke.replaces` | It took that for a forgery. This version's clients mark the nonce instead; a program that sets the field still makes it do so |
| `numbers_used`; `batch-capacity` in the settings | passed over: both audits passed, live and in archives. Its `settings propose` drops the setting |
| a gateway that restarted or lapsed | its results lack the new warning, as they always did |
| new reasons to fail as `LedgerUnavailable` | all come at a deadline, and name nobody, which is what it checks (by reading) |
| `Unheard`, `Swamped`, `Job.replaced`, tickets, signed refusals | in no leaf and no archive |

**Cost.** A `poll.json` from which that count was deleted is no longer a fault. The report has the true count.

**Test.** `go test ./audit -run 'TestAudit$'`, "an early release, as version 2.0 exports it". Open: `TestBugVersion20CannotCheckAnEarlyRelease` in internal/protocol/seal.

**Closed in version 3,** and its open test deleted. Version 2's programs are no longer supported beside a network.
