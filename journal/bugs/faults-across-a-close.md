# Faults across a close lose voters, or leave no warning

**Open.** Found by independent tests of the ballot's path, and a review of the design.

**Shows.** A cut of the whole site, or of a gateway in the last seconds, loses 3 of 3 timely voters with no warning. An outage of 302 s loses them with most of an hour unused.

**Cause.** A result is clean unless trouble was reported, and the seal's patience runs during outages. No fix has been tried.

**Test.** `STRICT=1 go test ./internal/lab/closes`
