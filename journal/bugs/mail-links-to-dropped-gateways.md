# Invitations linked to dropped gateways

**Found by.** An independent test of the connectors.

**Showed.** After the keepers replaced the gateways, both links of all 12 invitations were dead.

**Cause.** Links were made from the gateways in the poll's request.

**Fix.** Each refresh stores the present gateways. The sender asks for them before its first message, for up to 4 s, since they may have changed while the console was shut.

**Test.** `TestLinksFollowTheGateways`
