# Voter numbers followed the roll, and the paying key signed passes

**Showed.** Which numbers have voted is public, so whoever had the members' list could see who had. Only the console shuffled them.

**Fix.** `poll create` and both libraries derive [a key and an order for each roll](../one-store.md#a-key-and-an-order-for-each-roll).

**Left.** Later voters get their numbers in turn. A JavaScript program that issues a voter's place, and not `numberOf` it, still shows the order.

**Test.** `TestEachPollHasItsOwnRegistrarAndItsOwnOrder` in internal/cli, `TestAPollHasItsOwnRegistrarAndShuffledNumbers` in client, and `TestTheModulesPollsHaveRegistrarsAndOrdersOfTheirOwn` in web/browsertest.
