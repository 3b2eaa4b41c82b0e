# A stopping replica left the quorum a second before it exited

**Found by.** [The twelfth outside check](../outside-check-12.md). Barring one keeper of four takes three restarts, and that second was half of each outage.

**Cause.** A graceful end of HTTP/2 gives each connection a second to close by itself. One whose caller is silent never does.

**Fix.** The replica closes its connections 20 ms after its last call has ended. A handover closed them at once already.

**Cost.** A long reply that is still on its way then is cut off, and its caller asks another replica.

**Test.** `TestAStoppingReplicaWaitsForItsCallsAndNotForIdleConnections`.
