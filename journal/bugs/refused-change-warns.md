# A change that is rightly refused makes the result warn

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** With no fault, a voter 200 ms away, with no change left or a wrong code, ran `vote --change` from another folder in the last minute. Both gateways reported a voter given up. With no distance, and on 85b605f7, the result was clean.

**Cause.** Since a21e843b, distance alone has a notice sent. `mayChange` does not ask whether a turn is left, and a notice cannot be withdrawn.

**Fix.** A client that finds the code wrong, or no turn left, sends a withdrawal wherever it sent the notice. It is signed by the pass, or one lying gateway could have the rest forget a voter. It ends only the notice with its ciphertext, and is remembered, since a copy of that may come after it.

Having the gateway ask whether a turn is left was not chosen. It cannot in an outage, and it can never check a code.

**Test.** `TestAChangeThatIsRightlyRefusedLeavesNoWarning`, `TestAWithdrawalEndsOnlyItsOwnNotice`.

**Cost.** The refusal takes a round trip more, or 5 s beside a silent gateway. The result still warns if the withdrawal is lost, or the client is stopped first.
