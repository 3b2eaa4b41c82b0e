# Proxies

**Problem.** A general meeting cannot be held unless one member can vote for others, and no vote may count twice.

| Option | Outcome |
|---|---|
| Add the giver's weight to the holder's | Dropped. The holder could not vote two ways, and a sum of public weights shows votes |
| Send the holder the giver's present link | Dropped. Both could use it, and it could not be taken back |
| The giver's own number at a new generation | **Chosen.** The ledger sees a replaced link, so no rule and neither audit changed |

A link changes hands only with a new generation. So replacing a holder's link reissues their proxies, and a holder who leaves gives them back.
The holder's link carries each proxy after its `#`, so the page needs no lookup, and the network does not learn from it who holds what. Ballots cast together may still suggest that. A letter has three proxies to a QR code, to keep it readable.

The ledger has no expiry for a link, so the end of the meeting is the organiser's act. A console does it by itself, once no motion is open. The commands run only when called, so after the end they refuse new polls until `--end`.

`--withdraw` and `--end` say what to do. `--open-polls-too` is off because a proxy would otherwise give its holder a vote in a poll that the giver did not mean.

A holder must be a member, since the cap and attendance both need to know who they are. The libraries have no proxies: their caller keeps the list, and can use `replace`.

`TestOneMemberHasOneVoteWhoeverHoldsIt` draws orders of joining, leaving, proxies and votes, and compares a real network with a plain model.
