# A draw that the ledger had held back blamed the members

**Showed.** In `rush-4`, cut to 170 polls on two cores. The ledger held eight draws back for 91 to 106 s, until 16 s or less before the close. All eight failed as `KeyGenTimeout`, and named
working members, who had been promised 50 s. Ten did so in another run.

**Cause.** A late draw excused the members only if they had under half of the network's *least* window, which is 5 s by default. But draws are held back just when members too are slow.

**Fix.** From edition 2, a draw that took over 5 s, and longer than the members then had, blames nobody if it left them under half of the poll's own key window.

**Cost.** A change of the rules. A dead committee that is drawn so late is not named.

**Test.** `go test ./internal/protocol/rules -run TestADrawThatTookMost`.
