# A test of insisting on a suspect failed now and then

**Showed.** `TestACallerWhoInsistsReachesASuspect` failed 20 times in 48,000.

**Cause.** The call that insists also probes the suspect, and both are answered at one instant. The test made the server suspect again at once, and the probe, which had rightly passed, could then clear it.

**Fix.** The test lets each call's probe end before the next case. The demand is the same: with insisting switched off, it fails 100 times in 100.

**Cost.** None.

**Test.** `go test ./internal/net/hedge -run WhoInsistsReachesASuspect -count 48000`.
