# A console that ran across a reset with loss did not finish a launch

**Showed.** A console was left running while the ledger was reset with `--accept-loss`. It paid for its next poll, stayed at "launching", and said "Check your connection". A restart cured it.

**Found by** the tester b2-clients.

**Cause.** The lost log and the new one each had a checkpoint of the same size. To a client that is a fork, after which it believes no proof, and the console keeps one client for as long as it runs.
The message was that of any write which is not settled.

**Fix.** A console whose client has met a fork asks whether the ledger has been reset since an hour before that client was made, and if so makes a new one. Otherwise it stays as it is, and says that the network has shown two records.

**Cost.** A reset has no proof. So replicas that fork, or a gateway that helps them, can have a console forget the fork by claiming one, as any restart of it did before.
A program that keeps one Go client across such a reset must still make a new one on `ErrFork`.

**Test.** `go test ./internal/organiser -run 'OutlivesAReset|MeetsAFork'`. Both fail without the fix. They are told of the reset by a proxy; the tester's script has a real one, and its poll now opens.
