# An organiser's gateways turned chosen voters away

**Found by.** An independent test of what each party is trusted for, by reading.

**Showed.** In a poll with four gateways of its own and one of the network's, voters whom the four refused gave up before they had tried the honest one. Unlike a revocation, that leaves nothing in the log.

**Cause.** Any two gateways were two witnesses, though one party names all of a poll's own.

**Fix.** In Go and JavaScript those count as one, until every gateway has refused. The module's reads count them as one too. A first try excused a poll all of whose gateways are its own, but an organiser can name the network's as well.

**Cost.** A false ballot may go to more gateways. If only a poll's own gateways answer, the module's `findReceipt` gives `Unavailable`, and not null, for one who has not voted.

**Tests.** `TestAnOrganisersGatewaysTurnNoVoterAway`, and a case of that name in `gateways.test.js`
