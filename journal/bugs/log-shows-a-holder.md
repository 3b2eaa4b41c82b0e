# Replacing a holder's link shows whose proxies they hold

**Found by.** An independent test of version 4.0.

**Showed.** A holder's link was replaced. One entry of the public log raised their voter number and their givers', so a stranger could read which number holds which. It shows no names.

**Cause.** The old link carries the proxies, so they must end with it. The ledger ends a pass only by raising its voter number, in public.

**Tried.** The first was built, and is [kept as a patch](../renew-every-proxy.patch). The rest were weighed.

| Option | Verdict |
|---|---|
| Renew every proxy of the roll at any replacement | Once anybody's link is replaced, every holder's proxies are refused as `Revoked` until they open a new mail. Votes are lost |
| Renew a few others as decoys | The same loss, for fewer holders, and less cover |
| Write the holder and the givers apart | Their times still pair them. A long gap leaves the thief with the votes |
| Give each proxy a secret generation above the logged one, and raise them all, so that only some raises end a pass | A row shows its generation, so it hides nothing of a proxy that has been cast. And a tool of 4.0 would withdraw a proxy without ending it |
| Log opaque marks of the ended passes, among dummies | Likewise: anybody can work out the mark of a pass that has been cast |
| Renew every proxy, and have holders' pages fetch the new ones | Pages and programs of 4.0 cannot, and a ballot that was saved or on its way is still refused |
| Leave the proxies as they are | Whoever has the lost link casts them |

Auditors must be able to tell from the log whether a pass still counts, and a pass that has been cast is public. So anybody can see which of those a replacement has ended, unless it ends them all. A fix needs ballots that prove their pass without showing it, and that is a new protocol. The votes come first, so the leak stays.

**Test.** `TestBugANewLinkShowsWhoHoldsAProxy` is expected to fail. `TestAnotherMembersNewLinkCostsAHolderNoProxy` fails with the patch.
