# After a reset with loss, operators kept the secrets of lost polls and epochs

**Showed.** A poll that had outlasted an epoch was lost in a reset. Long after its close all five operators still had `poll-1.key`, and two an epoch key that only the lost log
had registered (P44). They then left, and had their stakes back, but no process exited (P37).

**Found by** the tester t-ops (its fifth find).

**Cause.** Only a leaf frees a sound key, and this log will never have one for these. A leaver waits until they are gone.

**Fix.** `operator/lost.go` erases a secret if Q replicas each say that they have been through a reset since it was made, and:

- for a poll's, that they have no poll of that number, or one that was drawn with another digest;
- for an epoch's, that they have no leaf which frees it. Before that, the log must prove a later epoch, and Q must list no open poll that was drawn with it.

Among any Q, one that is honest has signed the latest checkpoint, and what a reset loses is gone for good. On a network that was never reset, none of this can happen without Q liars.

**Left.** By reading: a lost poll's pieces stay until its number is given out again, and the operator warns that it cannot repair them. They are ciphertext, and hold no leaver.
A lost poll's key file that is damaged, or was written again after the reset, goes as before, when the next poll of that number ends.

**Cost.** A `GetCheckpoint` at one replica, in each round in which the operator holds an old key that is not yet freed, or a poll's key with no proof of its poll.

**Test.** `go test ./internal/node/operator -run 'TestWhatAResetLost|TestAPollIsLostOnly'`
