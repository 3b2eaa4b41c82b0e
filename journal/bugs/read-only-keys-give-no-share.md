# A member whose keys folder is read-only gives no share

**Found by.** The developer who mended [other trouble with key files](one-key-file-stops-a-member.md), by reading.

**Showed.** On simulated time, one member of three is off, and another has its secrets in memory and can write to neither of their files. The poll ends in `DecryptionTimeout`.

**Cause.** No share leaves until its total is recorded beside the secret. Shares of two totals would expose ballots, and only that record stops a member from giving both to a ledger that has forked.

**Open.** These were weighed, and none was built. Each risks votes' secrecy to save a poll that can be run again.

| Option | Why not |
|---|---|
| Record it only in memory | A restart forgets it, and a restart is the usual cure for a disk that has gone read-only |
| Record it in the data folder | That is mostly on the same disk, and operators may delete it. The secret would outlive its record |
| Take the ledger's word that there was no earlier answer | The record exists for when that word is false |
| Answer unrecorded once every replica shows the same total | That outlasts liars, but not a restore of every replica, or of the only one. The same folder would have no `log-head` to show that up |

The member sends no heartbeats meanwhile, so it is not drawn again, and it tries its share until the deadline.

**Test.** `TestBugAMemberThatCannotWriteToItsKeysGivesNoShare`, which is expected to fail.
