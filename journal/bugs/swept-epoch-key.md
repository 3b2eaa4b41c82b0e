# A swept epoch key sank every later poll that drew its owner

**Showed.** A liar had an accomplice's epoch key attested, and committed the registration after the others had swept the key away.
Every poll that drew that operator then failed, and blamed all its members.

**Cause.** An attestation lasts as long as its write, in ledger time. A blob that nothing named lasted two sweeps, in real time.

**Fix.** The sweep needs no record of promises. When it first finds a blob unwanted it notes ledger time, and drops the blob only once it has *applied* an entry
that is later than that by the longest life of a write. By then the write is in the log or has expired. A restart forgets the note, which only keeps the blob longer.
This covers dealings, anchors and shares too.

**Cost.** An unused blob stays for at least ten and a half minutes after a sweep finds it. At the default that is one more sweep; with a short retention it was one minute.

**Test.** `go test ./internal/node/ledger -run TestASweptEpochKeySinksEveryLaterPoll`. It now sweeps five times a second and holds the write back for 25 sweeps,
where it waited minutes for two.
