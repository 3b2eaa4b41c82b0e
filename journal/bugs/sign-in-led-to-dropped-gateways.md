# The sign-in site gave links to gateways that were dropped

**Found by.** An independent test of the organiser's tools, on real processes.

**Showed.** The keepers replaced the gateways. Forty seconds later, a standing roll's site still linked only to the old ones. A poll's site did so even after a restart.

**Cause.** The site took the gateways from its store, which only other commands bring up to date.

**Fix.** It asks the network as it starts, and every 10 s. It keeps the answer in memory, since a command may be using the store. With no answer it goes by what it knew.

**Cost.** A read or two every 10 s, and a start that takes 4 s longer if the network is out of reach.

**Test.** `TestADoorsLinksFollowTheGateways` in internal/organiser.

## The fix overruled a newer store

An independent test of the fix named one gateway to the site, killed it, had the keepers replace it, and ran `roll add`. The store then had the new gateway, but the site went on giving links to the dead one, in two runs of two. It always preferred its last answer.

Each answer now notes what the store had before it, and the store wins if it has changed since. That costs no further read. A site that is cut off cannot see a store that changes and then changes back, and needs a restart.

**Test.** `TestADoorThatIsCutOffGoesByANewerStore` in internal/organiser.
