# A crowd that outnumbered the connections stopped receipts

**Found by.** A stress test of 71e4a018, on real processes.

**Showed.** 14,000 voters came within 8 s to two gateways, whose pools had about 6,000 places each. The nodes shared one core, which gives 130 to 200 receipts a second. They gave 4 to 14, and accepted up to 5,000 connections a second. A crowd of 7,000 was served in 45 s.

**Cause.** A full pool closed its largest caller's oldest connection for each new one. While reads wait for turns, the oldest is the next to be read. Its voter dialled again, and joined the back.

**Fix.** While any connection waits for a turn, the pool keeps those that do. A connection is also sure of its place for a second after it begins, and after each start and end of a request, not counting its waits. So bytes that trickle earn nothing. [The limits](../../docs/limits.md) have the order in which the rest give way. The pool looks at 32 connections for each newcomer, so that no read has to keep a list in order.

| Weighed | Why not |
|---|---|
| Stop accepting | The kernel would back callers off at no cost. But other addresses and the knocks would wait behind the crowd |
| Always use the new rule | On idle processors, a stranger's long polls would keep out everybody at that address. The old rule is right when nothing waits |
| Close anybody's stalled connection | A flood could then end a phone's slow upload. Only a largest caller's may go |
| Close an idle connection at once | Its reply may be unsent, and an upload follows `room` at once |

**Measured** on four cores of a crowded machine, with the voters of 3.1. These are receipts so far.

| Seconds from the opening | 15 | 30 | 45 | 60 | 75 | Connections |
|---|--:|--:|--:|--:|--:|--:|
| 71e4a018 | 717 | 771 | 914 | 2,036 | 5,700 | 248,000 |
| A first try, which by mistake closed nothing if one caller held the whole pool | 2,016 | 4,212 | 6,549 | 9,609 | 11,995 | 118,000 |
| The fix | 1,722 | 4,262 | 7,467 | 10,799 | 13,206 | 130,000 |

**Clients back off too.** After a broken connection a voter waits a random time, whose bound doubles from 1 s to 16 s. It stays at 1 s in the last 30 s. It does in a small poll too, whose voters are no crowd, and would only come back late after a restart. These runs took turns, on nodes with the fix.

| Voters | Receipts after 75 s | Connections |
|---|--:|--:|
| of 3.1 | 11,022; 13,079 | 102,000; 123,000 |
| that back off | 8,233; 12,139; 13,562 | 139,000; 97,000; 83,000 |

So by itself it gains no receipts that this machine's noise lets us see. It saved connections in two runs of three. A last run, with [proofs left to the boxes](../proofs-at-the-boxes.md) too, had 13,795 receipts on 84,000 connections.

**Cost.** In a large poll, voters can come back up to 16 s after their gateways do. A newcomer can be turned away, and the results of polls that close then [warn](opening-rush-left-no-warning.md). The accept queue still fills, since the goroutine that accepts has no priority.

**Test.** `internal/net/limit/pool_test.go`, and `TestVotersWhoAreTurnedAwayTogetherComeBackApartAndEverLessOften`.
