# Setting operators aside

**The problem.** An operator that registers and only sends heartbeats, or cannot reach the gateways, was drawn for ever. With enough of them on a committee the poll failed as
`TooFewBallots`, which blames the voters. (Shown by a prototype attack on version 1.)

The hard part is not finding them, but that any such rule is a weapon: whoever can set honest operators aside raises their own share of the draw.

| Evidence | Why not, or with what guard |
|---|---|
| a member gave no dealing or share in a poll that completed | spares are not asked, so most honest members look the same |
| it signed no batch | gateways choose the quickest t, so a slow honest member looks the same; and one gateway could starve it |
| it is named absent in a timeout | the requester chooses the windows, and can flood the network. Taken only after a minute's wait, and only if the operator worked for no other poll meanwhile |
| gateways say that it had no stream | one may lie, and the requester may bring its own. Taken from two or more of the network's, all agreeing, after a minute with the key |

The gateways' word rides in their releases, which are signed and logged already: four bytes, and no new command.

**Proving itself.** One that is not drawn cannot show that it works. We thought of a test that it could ask for, with gateways' signed word that it had reached them. That is a new
write and a new signature, and an operator could pass it and go silent again. Probation is simpler, and has the same end: it is drawn again after an hour, and each new miss doubles the wait, up
to three weeks. Only signing a batch clears the misses, since an operator that cannot reach gateways can still deal. The delay on stakes keeps it from starting afresh under a new key.

**The draw did not change.** Those set aside are written into the registry as away, so the cap of half the stake covers both, and auditors need nothing new. "Drawn if too few remain" is
decided when the registry is frozen.

**Left open.** An operator that keeps its streams and never signs is not caught while polls complete without it. Whoever can keep an honest operator off the network for half an hour of its
polls can have it set aside, as they could have had it marked away. None of this was measured on a large network.

**On real processes.** The times are multiples of the away time, so a network founded with one of a second shows it all in minutes, with no switch in the product. `go test ./internal/lab/trial -run SetAside -return`
has one operator of four send only heartbeats, and sees it set aside, left out of draws, drawn when all are needed, and back on probation. Beside it an organiser and one gateway sink polls, and only the idle one is set aside.

**Naming the members when voters are in line.** A gateway with a line cannot release the poll, so at first nobody was named just when it mattered. It now signs a *report* halfway through the grace, which ends no hold.
A report can only shorten the list of those who get a miss, since that still takes two releases.
