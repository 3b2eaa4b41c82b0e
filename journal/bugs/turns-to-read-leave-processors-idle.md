# A crowd held a gateway to 5,000 requests a second, with most of its processors idle

**Mended.**

**Showed.** In [a rehearsal](../nation.md), 10,000 voters a second came to eight gateways of eight cores. Receipts fell from 5,400 a second to about 200, and stayed there, with the machines under half busy.

**Cause.** Once a process has been crowded for a moment, each read of a connection waits for a turn. The queue gave 32 turns at each look, and its sleep of 0.5 ms takes a whole one. That is 30,000 reads a second,
and an HTTP/2 request takes four. A dump had 111 of 112 connections waiting there, and a profile had the gateway at 2.3 cores. So requests lay unread, and a gateway that is behind has room for only 32 voters a second.
On one or two cores the processors fill first, which is why no run on one machine showed it.

**Fix.** A reader that has to wait, while no goroutine waits for a processor, has the queue look at once. Replicas take one turn for a whole request, and are unchanged.

In a loop of 112 readers with 20 µs of work each, on five crowded cores, turns a second rose from 35,000, 28,000 and 27,000 to 49,000, 38,000 and 41,000, alternately.
Its gain on many machines was not measured alone, and it does not cure [a lag that feeds itself](lag-feeds-itself.md). In that later collapse a gateway used 3.7 cores, and its machine was 70% busy, against 2.3 and under half here.

**Test.** `go test ./internal/net/limit -run AMomentsCrowd`.

**Later.** A third of the processors could still idle, when handlers outlasted the last reader. [A request that ends now has turns given](../stubs-wait-aside.md#what-else-gateways-did-to-nation), which `TestARequestThatEndsAmongIdleProcessorsHasTurnsGiven` shows.
