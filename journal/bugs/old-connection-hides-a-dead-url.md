# An old connection hid a URL that no new voter could use

**Found by.** An independent test of the core, on real processes.

**Showed.** The gateways' certificate expired 30 s before a close, or their proxies took no new connection. Five voters of nine were lost, and the result was clean.

**Cause.** Knocks shared one kept connection, so the name, TCP and TLS were never tried again.

**Fix.** Each knock has a new connection, as a new voter has. One in each W would have missed a fault in the last seconds.

**Test.** `TestAURLThatTakesNoNewConnectionLeavesAWarning`.

**Cost.** A handshake for each knock: up to four a second for each pair of gateways. The delay that a knock is allowed grows with its quickest answer, so the longest cut that can pass unseen is longer by one round trip between gateways, or two with TLS.
