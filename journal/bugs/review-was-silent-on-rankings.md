# The review before a launch did not say what rankings and breakdowns reveal

**Showed.** On reading it against SECURITY.md. Voters were told, and the organiser who chose them was not.

**Fix.** The text on secrecy, which the console and a quote share, now says both, with the cell minimum.

**Test.** `go test ./internal/organiser/plan -run TestTheOddsSay`.
