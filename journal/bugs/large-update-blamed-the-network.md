# A large `roll update` timed out, and blamed the network

- **Found by** an independent test of the limits.
- **How it showed.** Exit 4 after 63 s on a sound network, with 25,000 of 100,000 links ended.
- **Cause.** All the writes shared one timeout, and each read and wrote the whole amendment five times.
- **Fix.** Each write has its own timeout, and stores only itself. The members are entered together afterwards.
- **Cost.** While the writes are made, the store still has the old links, so sign-in can give one that has just ended.
- **Test.** `TestALargeChangeIsMadeWholeOrNotAtAll` acts between two writes, which it can only do if each has its own limit. `TestAChangeOfMoreLinksThanOneWriteHoldsIsFinished` kills one. No test times it.
