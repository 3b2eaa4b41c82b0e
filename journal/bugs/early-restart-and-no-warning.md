# A gateway that restarted over a minute before the close lost its line with no warning

**Showed.** By reading. The committee is out for a long while, a voter is told "in line" and leaves, and the gateways that have the ballot are restarted, together or in turn. If that was over a minute before the close, the result had no warning.
Nor did the seal wait for such a voter who came back with a ticket.

**Cause.** Only the last minute was examined, as if no ballot could wait longer.

**Fix.** A gateway is named if it did not serve the poll throughout, in Go, the module and the second verifier. The log is unchanged: a release already says since when its gateway served.
`quorumglass vote` and the module's types now say that the voter must stay until the receipt, as the page did in every language.

**Cost.** A gateway keeps nothing, so a clean restart cannot be told from a crash: an upgrade of a gateway puts the warning on every poll that is open. So does a gateway that takes over 10 s to hear of a key.
To spare the clean restarts, a gateway would need a disk, on which to note that it stopped with an empty line.

**Test.** `go test ./internal/protocol/seal -run Restart`. Its case "restarted long before" demanded no warning, and now demands one. `TestSealsReadTheSame` holds the module to the same.
