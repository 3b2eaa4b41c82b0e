// Casts ballots that the page's prover makes. Its argument is JSON: {gateways, genesis, castByMs, votes: [{pass, answers}]}.
// If they are not all made by castByMs it casts none, and exits with 75.
import { connect, readPass } from "../module/quorumglass.js";

const { gateways, genesis, castByMs, votes } = JSON.parse(process.argv[2]);
const giveUpIfLate = () => Date.now() > castByMs && process.exit(75);

giveUpIfLate();
const network = await connect({ gateways, genesis });
const polls = await Promise.all(votes.map(({ pass }) => network.open(readPass(pass).poll)));
const ballots = await Promise.all(votes.map(({ pass, answers }, i) => polls[i].makeBallot(pass, answers)));
giveUpIfLate();
await Promise.all(ballots.map((ballot) => network.cast(ballot.seal())));
