# Members on slow links lost voters in line when some of them failed

**Showed.** A poll of 3 of 5 had three gateways and a surge of 300 voters, and each member one link of 500 kbit/s. After 25 s one member was restarted, one was paused for 80 s, and one lost its link.
121 and 122 voters got `NotCounted`, in two runs of 8d47fdf6, and 21 in one of e0b4910e. With no fault none did, but the last receipt took about 280 s.

**Found by** the tester b2-nodes.

**Cause,** from a trace of every call. A gateway ends a voter's wait after 30 s, and the voter goes on to the next, so soon all three had every ballot. Each sent all that it had at once, in the same order, in full batches.
Those took minutes, in queues from which nothing can be called back. A batch that another gateway had half counted meanwhile was thrown away, and its rest sent again. And [a spare was asked minutes late](spares-wait-out-an-outage.md).

**Fix,** in `line/slow.go`. A lane keeps about ten seconds of work with its members, by the pace of its last batch, and at least 16 ballots. The rest waits in line.
If the members take a second or more, each of a poll's gateways begins with another part of the voter numbers. A lane always sends enough to finish its part by the seal, in case the wait is not of its making.
A poll's only gateway does none of this, and nor does one that is overloaded with 64 polls or more.

| In the test's model: 300 voters within 3 s, 3 of 5, with the faults | Lost | The last receipt |
|---|--:|--:|
| before | 53 | |
| now | 0 | 222 s |
| the least that the links allow | | about 160 s |

Copies that go newest first did as well until the model's voters went from gateway to gateway, as real ones do. An order drawn by lot took about 290 s.

The tester's case then lost nobody, and had its last receipt within 235 s.

**That caused a bug,** which the tester v-nodes found. With five members at 3 Mbit/s, six at 500 kbit/s and no fault, 41 and 68 of 200 voters were lost where none had been. The quick members now signed at once, so the slow one seemed late,
and every batch went to all six. While ballots wait in line, a member is now counted on for twice the time of its own last signature, up to 20 s. That case then lost nobody, and ended 43 s after the close, where it had taken 46 and 60 s.

**Two more,** which the tester w-links found. Each lost one ballot of a surge that was posted to one gateway. A member that had been paused once, and then hung, held a batch for 20 s while the spares were idle. Its extra time now ends when nobody waits in line.
(To take the lesser of its last two times made the mixed committee too slow again.) And a surge's last ballot waited a whole round of the members, though the seal was nearer than that. Nothing is now kept back within a round and ten seconds of the seal.

**Cost.** While ballots wait in line, a slow member that fails can hold a batch for those 20 s. A poll's first batch at a gateway has at most 16 ballots, so a surge on a quiet lane takes one or two rounds of the members to reach full batches. While members are slow, voters are not served in the order of their arrival.
Links can still be too slow for a surge: 500 such voters need them for three quarters of the time that there is, and the model then loses 105, 68 and 12, as they come within 0.5, 3 and 20 s. Before a slow member was given its own time, it lost 34, 62 and 24. That is [an overload](overload-fails-polls.md).

**Test.** `go test ./internal/node/gateway/line -run 'SlowLinks|AllTheSlowOnes|QuickMembers|NotOfItsMaking|LastSignature|KeptBackJust|OnlyWhileOthers'`. The simulation has no sizes of messages, so the first has a model of its own. Open: `TestBugMembersOnSlowLinksLoseVotersOfALargerSurge`, in the same model.

**Since version 3.** The mechanism is deleted, with [its tests](../old-path-tests-gateway.md).
