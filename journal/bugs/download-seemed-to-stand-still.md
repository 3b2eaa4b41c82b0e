# Over real connections a slow download seemed to stand still, and eight starved one another

**Showed.** With eight honest gateways behind one shaped TCP link, `results` at 400 kbit/s had taken 17 MB after six minutes, and had no result.
`audit` and `export` of 400 ballots at 2 Mbit/s had each taken 87 MB, and had not ended. `vote` at 32 kbit/s gave up on opening the poll. The tests of slow links all passed.

**Cause.** The client judges a download by the reads that return. Within a chunk of HTTP/1.1, Go's read returns only once the caller's buffer is full, and
Connect's grows to hundreds of KB. So each attempt showed no bytes for many seconds, and every other gateway was asked too. The tests' link returned a packet at a time.

**Fix.** One read asks for no more than has been coming in 100 ms. Whether the link is busy is judged by all older attempts together, since each has only
a part of it. `vote` as it opens a poll, and the console as it marks who has voted, now also wait while bytes come.
On the same link `results` took 38 s and 1.8 MB, `audit` 95 s and 23 MB, and `vote` 31 s.

**Cost.** Reads are of 32 KB at most, and the first of an answer is of 256 bytes. The time that this takes was not measured. Two attempts may share a
link, so with several gateways the least that works is about 18 kbit/s.

**Test.** `slowlink` now fills the buffer, and the tests read as Connect does, which is stricter. Without the fix, `go test ./internal/net/client -run
'TestASlowLinkCostsOnlyTime|TestAStallTimeout|TestALiarsQuickNo|TestEightGateways'` fails in each.
