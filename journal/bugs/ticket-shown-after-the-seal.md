# A voter whose link had seemed slow showed its ticket only after the seal

**Showed.** In the outside check. Opening the poll took 1.38 s, because a replica was slow. One gateway was then paused at the close, and 45 ballots that were in line there, with tickets, were not counted.

**Cause.** A voter waited a second and two round trips before going to a second gateway, and took that slow answer for a round trip. So it set out after 3.8 s, and the seal waited 2.8.

**Fix.** It waits 1.4 s at most, whatever it has measured. Go and JavaScript do the same.

**Cost.** With round trips over 200 ms, a second copy is sent sooner. What is left: a voter who needs longer to reach a second gateway than the seal waits is still lost, with a warning.
That allows about 0.9 s with a decryption window of under two minutes, and 13 s with the default.

**Test.** `go test ./internal/net/voter -run TestStories`, "it falls silent, and the link had seemed slow", whose vector checks the module; and `ONLY=slow-open make blackbox`.
