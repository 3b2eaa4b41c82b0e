# Honest gateways passed on one replica's false answers

**Showed.** In the outside check, with one lying follower of five and two honest gateways. An audit of an honest poll could not get a share's proof, `Result` said
"false answer", a voter could not open a poll, and `poll issue --replace` blamed the genesis file.

**Cause.** A gateway left all checking to its client. Both gateways' turns can fall on the liar, and the client then takes both for liars.

**Fix.** The gateway checks a poll's record, key, total and notes, receipts, blobs, batches, leaves and checkpoints. After a false answer it asks every replica, and one true
answer is enough. One that is true and may leave something out, such as an empty page, an earlier stage than was asked for or any checkpoint, is compared with Q others, and
the best is given. What it cannot check takes Q alike: dealt slices, a proof between two old checkpoints, and a poll's end in `GetFates`. A write's outcome is proved, or put to all.
An audit's read of a record, and the proof of a cancellation, now ask for the last stage, so that an old record is doubted.

**Cost.** Hashing at the gateway. A call to every replica for each checkpoint, end of a list, revocation and cancellation, and for a poll that is short of the stage asked for. One more read for a transfer or a request.
A true but old record can still be shown to a caller that names no stage.

**Test.** `go test ./internal/node/gateway -run 'FalseAnswer'`. The stand-in replicas of four tests in `relay_test.go` now give true proofs where they gave none; their checks are the same.
