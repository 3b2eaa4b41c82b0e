# Cancelling seemed to promise the whole price back

**Showed.** A poll was launched for 440 coins. The dialog said that the fee is refunded, and 275 came back. The explorer listed the poll as "Failed".

**Cause.** An organiser sees a price, and does not know that the fee is only a part of it. On the ledger, a cancellation is a kind of failure.

**Fix.** The console, the explorer and the command name the amount, and say that the charge stays. All three list the poll as cancelled.

**Cost.** The stage is still `Failed` in the API, the libraries and JSON, with the reason `Cancelled`, since programs go by that. A poll's record does not have its charge, so that is given no figure.

**Test.** `go test ./web/browsertest -run TestCancelling`, which compares the dialog with the balance.
