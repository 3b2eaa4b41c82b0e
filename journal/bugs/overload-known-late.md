# An overload that one replica met first was known 10 s late

**Showed.** By reading, and then in simulated time. A member whose replica was swamped a moment before the others knew of no overload for 10 s. It settles its turn at the seal,
which can be 5 s after the close. It then went at once, and as a spare uncalled, which adds to an overload. It never went later, so no turn was missed.

**Cause.** [The others were asked](one-replica-made-up-an-overload.md) once in 10 s, whether they had confirmed it or denied it.

**Fix.** After a denial they are asked again in 2 s, and then in 4, 8 and 16. The pause is short again once they confirm it, or nobody has told of an overload for 10 s.

**Cost.** A liar gets six askings in its first minute, as before, and fewer afterwards. If one replica alone has been swamped for half a minute, the others' word can come 16 s late, where it was 10.
It was not run in a true overload.

**Test.** `go test ./internal/net/ledgerclient -run TestBugAnOverloadThatOneReplicaMeetsFirstIsKnownLate`.
