# A slow dealing is uploaded to every replica at once

**Showed.** With seven replicas and uplinks of 160 kbit/s, no dealing was accepted in a key window of two minutes, and `KeyGenTimeout` named all eleven members. One copy, of 465 KB, takes 24 s.

**Found by** the tester b-ledger, attacking [the fix of slow dealings](slow-dealing-sent-for-ever.md).

**Cause.** A replica's probe waits behind the upload, so it looks paused, and the next is asked. The copies share the link and all end together.

**Tried** (6435ae94). No further replica was asked while n − Q + 1 had asked for the body and not answered. The same case then had its key within 100 s.
But the tester b2-nodes slowed only the members' paths to two replicas of three, to 16 kbit/s. Those two kept the places, and a poll that had had its key in 3 s failed, naming live members.
It also found that one copy which failed let all the waiting ones go. With the fix undone, that poll had its key in 3 s again.

**Tried next,** and left out. The waiting copies went one at a time: at once if that replica answered a probe in 150 ms, and in any case after half the time that was left.
Slow paths then had a key in 2 or 3 s, and the first case in 110 and about 120 s, of 120. But with two replicas restarting and a key window of 90 s, no dealing was accepted. On a link that is shared fairly a probe is now and then quick, so copies still crept in.
With four quick probes in a row, 2 and 4 dealings of six were accepted. A client cannot tell its own slow link from slow paths by probes, so no such fix is left to try. A cure needs a replica to say how much of the body it has had.

**Fix.** That. A replica tells an operator how much of a large body has come, in informational responses, which travel the other way and so wait behind nothing.
A copy is counted on, whatever the probes say, while it keeps a pace that would bring it in three quarters of the time left. No other copy's bytes leave meanwhile.

**A wrong first try** only kept further replicas from being *asked*. Once all were suspect, a request's headers waited behind the last one's bytes, all three were asked,
and each then called for the body. Every later dealing took three times as long. So it is the body that waits.

**Cost.** A path that is slow, but fast enough, is kept: at 160 kbit/s and with two minutes, a dealing takes 34 s though another replica is near. Two paths of 16 kbit/s cost 10 s of
two minutes, or 3 s of 20. A replica that reports falsely can take three quarters of one dealer's time.

**Test.** `go test ./internal/net/hedge -run Upload`. The old `TestASlowUploadGoesToEveryServerAtOnce` had servers that never read the body, which no client could tell from paused ones.
It now uses HTTP/2 over a shared link, with the same body, servers and deadline, and allows one copy where it allowed three. `TestPathsThatTrickleKeepNoDealingFromAQuickOne`, in `ledgerclient`, has the case that the first fix broke.
