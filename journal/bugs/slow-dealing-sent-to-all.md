# A slow dealing is uploaded to every replica at once

**Open.** A fix was built, attacked and undone.

**Showed.** With seven replicas and uplinks of 160 kbit/s, no dealing was accepted in a key window of two minutes, and `KeyGenTimeout` named all eleven members. One copy, of 465 KB, takes 24 s.

**Found by** the tester b-ledger, attacking [the fix of slow dealings](slow-dealing-sent-for-ever.md).

**Cause.** A replica's probe waits behind the upload, so it looks paused, and the next is asked. The copies share the link and all end together.

**Tried** (6435ae94). No further replica was asked while n − Q + 1 had asked for the body and not answered. The same case then had its key within 100 s.
But the tester b2-nodes slowed only the members' paths to two replicas of three, to 16 kbit/s. Those two kept the places, and a poll that had had its key in 3 s failed, naming live members.
It also found that one copy which failed let all the waiting ones go. With the fix undone, that poll had its key in 3 s again.

**Left to try.** Let one more copy go at once if that replica's probe is quick, which it is not behind a full uplink; and let the waiting ones go one at a time.

**Test.** `STRICT=1 go test ./internal/net/hedge -run TestBugASlowUploadGoes`, which is expected to fail. `TestPathsThatTrickleKeepNoUploadFromAQuickOne` has the case that the fix broke.
