# A second gateway could empty the first one's quota at a box

**Showed.** In the raid `disks`, a poll's own gateway had stored 162 MiB, with a quota of 128, and had not been refused. A second one sent each of its stores again.

**Cause.** A ballot that is not taken is charged to its last sender, and no quota barred a copy. Only the bound for all own gateways together was left. A gateway of the network with one accomplice had none, until the next leaf.

**Fix.** A gateway that may add nothing to a poll may not take over another's ballot of it either. It can still renew its own, which it needs in order to have them taken.
Leaving the charge with the first sender would have let an organiser keep an honest gateway's quota full, by renewing what that had stored in vain.

**Test.** `go test ./internal/node/box -run TestAGatewayThatIsOverItsQuotaCannotFreeAnothers`, and `quorumglass-lab siege --parts disks`.
