# A network that was slow to make keys stopped making them altogether

**Showed.** In `rush-4`, on a slow machine, the keys stopped at about 170 of 300 polls. The replicas lost touch with each other, and had not come right when the polls ended. That was in three runs of four.

**Cause.** Two things fed each other. The pacer let out every draw that had waited half its window, however much the leader lagged. And once the replicas were slow, 2,000 operators took that for death.
They probed, moved their watches, and made new connections. A replica said "swamped" only when hundreds already waited, the warning ran out after 5 s of the very silence that it was to excuse, and a replica that lost its leader ended all its watches at once.

**Fix.** While the leader lags, an overdue draw goes first but still waits for room. A replica counts its watchers in its crowd, so it warns them before they come. A probe that runs out of time renews the warning.
A swamped replica keeps its watches for 20 s out of touch, and is not probed while it is heard. Operators then open no connection to save a hop, and put off giving memory back.

**Cost.** A poll that an overloaded network cannot draw in time fails as `RandomnessTimeout`. A replica that is paused just after it said "swamped" is left after up to 8 s, in place of 5.
One that is cut off while swamped can hide news from its watchers for 20 s, though members ask elsewhere when news is due.

**Test.** `TestOverdueDrawsDoNotSwampALeaderThatLags` in `internal/node/ledger/backlog`; `TestSilenceAfterAWarningRenewsIt` and `TestASwampedServerThatIsHeardIsNotProbed` in `internal/net/hedge`.
`TestASwampedReplicaKeepsItsWatches` in `internal/node/ledger`. [More of the stall](operators-keep-a-slow-ledger-down.md) was found later. [The runs](overload-fails-polls.md) all made 300 keys.
