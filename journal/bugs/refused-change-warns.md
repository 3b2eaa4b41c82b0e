# A change that is rightly refused makes the result warn

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** With no fault, a voter 200 ms away, with no change left or a wrong code, ran `vote --change` from another folder in the last minute. Both gateways reported a voter given up. With no distance, and on 85b605f7, the result was clean.

**Cause,** by reading. Since a21e843b, distance alone has a notice sent. `mayChange` does not ask whether a turn is left, and a notice cannot be withdrawn.

**Open.** No fix was tried.

**Test.** None yet.
