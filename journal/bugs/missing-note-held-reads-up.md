# A note that was never logged made every read of its poll ask every replica

**Showed.** With stand-in replicas, and a poll that was sealed without a gateway which logged no note. A voter's read, and one without a proof, were never whole, though neither uses notes.
With two replicas of five hung and Q at four, a proved record was held back until its caller gave up, after 14 s.

**Cause.** [The cure for a note that is kept back](note-kept-back.md) doubted every such record, and waited for Q as long as for any call. A gateway that has died may never log its note.

**Fix.** A note is missed only by a caller that wants the proof and names no stage up to voting. A record that lacks nothing else is passed on after 5 s.
A caller without `withProof` pays for the proof that the gateway fetched, [as it always had](proof-charged-twice.md).

**Cost.** If every honest replica takes 5 s longer than a liar, the count of voters left in line can show as not known. Clients then ask a second gateway.

**Test.** `go test ./internal/node/gateway -run 'TestOnlyAReaderOfNotes|TestAMissingNote'`
