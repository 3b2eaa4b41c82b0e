# A slow dealing is uploaded to every replica at once

**Open.** One fix was built, attacked and undone, and a second did not pass.

**Showed.** With seven replicas and uplinks of 160 kbit/s, no dealing was accepted in a key window of two minutes, and `KeyGenTimeout` named all eleven members. One copy, of 465 KB, takes 24 s.

**Found by** the tester b-ledger, attacking [the fix of slow dealings](slow-dealing-sent-for-ever.md).

**Cause.** A replica's probe waits behind the upload, so it looks paused, and the next is asked. The copies share the link and all end together.

**Tried** (6435ae94). No further replica was asked while n − Q + 1 had asked for the body and not answered. The same case then had its key within 100 s.
But the tester b2-nodes slowed only the members' paths to two replicas of three, to 16 kbit/s. Those two kept the places, and a poll that had had its key in 3 s failed, naming live members.
It also found that one copy which failed let all the waiting ones go. With the fix undone, that poll had its key in 3 s again.

**Tried next,** and left out. The waiting copies went one at a time: at once if that replica answered a probe in 150 ms, and in any case after half the time that was left.
Slow paths then had a key in 2 or 3 s, and the first case in 110 and about 120 s, of 120. But with two replicas restarting and a key window of 90 s, no dealing was accepted. On a link that is shared fairly a probe is now and then quick, so copies still crept in.
With four quick probes in a row, 2 and 4 dealings of six were accepted. A client cannot tell its own slow link from slow paths by probes, so no such fix is left to try. A cure needs a replica to say how much of the body it has had.

**Test.** `STRICT=1 go test ./internal/net/hedge -run TestBugASlowUploadGoes`, which is expected to fail. `TestPathsThatTrickleKeepNoDealingFromAQuickOne`, in `ledgerclient`, has the case that the first fix broke, and fails with that fix.
It replaces a test in `hedge`, which passed with it too, since it did not go through `WriteBy`.
