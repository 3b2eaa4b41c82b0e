# An election takes the key window of a late draw

**Open.**

**Showed.** In the simulation, seed 2000528 with long faults. An outage put a draw off until 1.6 s before the close, and then the leader was paused. The poll failed as `LedgerUnavailable`, with every member live and a quorum throughout its key window. Promise 4 says that it must get through.

**Cause.** An election takes a second, a key another at 80 ms round trips, and the close does not move.

**Fix tried.** No draw in the last 2.5 s after an outage. That saved no poll: it failed the same ones undrawn, which the checker excuses, and some more. Of 5,018 polls with long faults, 3,898 were complete without it and 3,897 with it.
On real processes it denied a draw to a poll that had 1.9 s left. So it is undone but for the last second, in which a key leaves no time to vote.

**Also tried.** An election after 0.4 s of silence in place of 0.8. That seed then passes, but of 300 draws of its schedule 247 still broke a promise, against all 300. Of 400 runs that pause the leader after a late draw, 261 got a key against 191.
So it only moves the limit, and it would depose any leader that stalls for 0.4 s. It was not kept.

**Why no other.** The close is in the organiser's signed request, and in every client. A paused leader cannot be told from a slow one at once, so some draw is always too late to outlast an election.
Only to draw nothing in the last 5 s would keep the letter of the promise, and it would do so by failing more polls.

**Cost.** From edition 2 such a poll fails undrawn at its close, names nobody, and is refunded. That second is what the checker used to excuse, and it now excuses no drawn poll.

**Tried again in version 3,** with [the ousting of a leader that lags](jammed-leader-keeps-the-lead.md). All of 40 draws still fail. The leader is paused 1.05 s before the close, with two dealings of the three sent, and the next leads 1.0 s later.
Ousting gains nothing here, since on purpose it bears with one pause for as long as loyalty does.

**Traced again in version 3.1.** The next leader's first entry comes 1.11 s after the pause, and so after the close. Only two dealings of three had been sent by the pause, so even to log at once all that the old leader held would make no key. Nothing was changed.
Harsh seeds 44000355, 44006166, 44008735 and 51009100 are alike: the draw comes 2 to 3 s before the close, and members watch a replica that has just fallen silent. They leave it when a keepalive, due every 2.5 s, is late. A shorter one would only move the limit, and is most of what an idle operator costs.

**Tried again in version 4.1.** Of those members' three seeds, one had a replica that only lagged, and [that now sends them on](lag-blames-a-short-window.md). The other two pass in the simulation with a keepalive of 1 s, or with a second watch at the next replica. Neither was kept. The first more than doubles what thousands of idle operators cost, and the second doubles every replica's connections and news, both for polls that close under 3 s after their draw. Neither saves the poll whose leader is paused.

**Alike, and mended.** A leader whose disk hung kept the lead for over 3 s, and drew nothing meanwhile, so a poll that closed sooner failed as `RandomnessTimeout`. It now hands over once an entry that the others have committed has waited a second for its own disk, while theirs take under a quarter of that. Without that last condition, disks that were all slow passed the lead around.
None of 40 draws of harsh seed 4114 fails (`TestAHungLeaderLeavesAShortPollItsDraw`).

**Alike, and mended too.** A leader that stops applying still stamps, and drew nothing. It is replaced after nearly 4 s, so a poll that closed 3 s after its request failed as `RandomnessTimeout`. But any replica may propose a draw. If the leader has given no part of a beacon half a second after it was made, the first replica that did now proposes it. Behind a leader that lags, a draw may so be logged twice, to no effect.
`TestAPollIsDrawnThoughItsLeaderTakesNoPart` shows it on real replicas. `TestALaggingLeaderLeavesAShortPollItsDraw` has the two schedules, and fails with that rule taken out.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugAnElectionTakes`, which is expected to fail. `go test ./internal/protocol/rules -run TestAnOutageLeavesAPollUndrawn` has the last second.
