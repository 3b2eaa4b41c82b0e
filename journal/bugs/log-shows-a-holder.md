# Replacing a holder's link shows whose proxies they hold

**Found by.** An independent test of version 4.0.

**Showed.** A holder's link was replaced. One entry of the public log raised their voter number and their givers', so a stranger could read which number holds which. It shows no names.

**Cause.** The old link carries the proxies, so they must end with it. The ledger ends a pass only by raising its voter number, in public.

**Tried.** These were weighed, and none was built.

| Option | Verdict |
|---|---|
| Renew every proxy of the roll at any replacement | Every other holder's link stops casting their proxies until they open a new mail. Votes would be lost |
| Renew a few others as decoys | The same loss, for fewer holders, and less cover |
| Write the holder and the givers apart | Their times still pair them. A long gap leaves the thief with the votes |
| Leave the proxies as they are | Whoever has the lost link casts them |

A fix must end some passes and no others without saying which, and a refusal must still be proved to its voter. That is a new protocol. The votes come first, so the leak stays.

**Test.** `TestBugANewLinkShowsWhoHoldsAProxy` is expected to fail.
