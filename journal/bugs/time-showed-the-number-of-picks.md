# The time to make a ballot showed how many options were picked

**Showed.** With 2,048 options, encoding took 0.14 ms for one pick, 0.7 ms for 100 and 11 ms for all. SECURITY.md said nanoseconds.

**Cause.** Each option was compared with each pick, twice, and each pick with every other. An abstention left the check early.

**Fix.** The picks are padded to the question's maximum first, and an abstention takes the same steps. Every answer to that question now takes 9 to 12 ms, on a busy core. No byte of a ballot changes.

**Left.** The JavaScript prover pads its picks too, but has no test of a wide pick's time. Its check of an answer still takes a step for each pick.

**Test.** `TestTimingOfAnswers/wide`, in `make test-timing`.
