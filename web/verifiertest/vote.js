// Casts ballots that the page's prover makes. Its argument is JSON: {gateways, genesis, votes: [{pass, answers}]}.
import { connect, readPass } from "../module/quorumglass.js";

const { gateways, genesis, votes } = JSON.parse(process.argv[2]);
const network = await connect({ gateways, genesis });
await Promise.all(votes.map(async ({ pass, answers }) => {
  const poll = await network.open(readPass(pass).poll);
  const ballot = await poll.makeBallot(pass, answers);
  await network.cast(ballot.seal());
}));
