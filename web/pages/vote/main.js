import { connect, readPass, Refusal } from "../../module/quorumglass.js";
import { dropStrayTaps } from "../common/taps.js";
import { Booth } from "./booth.js";
import { isShowing, startFrame } from "./frame.js";
import { Hall } from "./hall.js";
import { preview } from "./preview.js";
import * as screens from "./screens.js";
import { addressOf, Drawer, forgetPass, readAddress, rememberLink, stateAt } from "./storage.js";

// The page came from the gateway, so it may as well bring the genesis, and save a request.
const given = JSON.parse(document.getElementById("given").textContent);

dropStrayTaps();

async function start() {
  const { voter, pass } = readAddress();
  const [loaded] = performance.getEntriesByType("navigation");
  const roundTripMs = loaded && loaded.responseEnd - loaded.requestStart;
  // This gateway can be reached where the page came from, whatever URL it is listed at.
  const network = await connect({ gateways: [location.origin], reachAt: { [given.key]: location.origin }, genesis: given.genesis, roundTripMs });
  startFrame(network);

  const holder = pass && holderOf(pass);
  if (!voter && !holder) return screens.lookUp(Drawer.voters(network));
  const named = voter ?? holder;
  if (holder) rememberLink(holder);
  // Back may have led here from another voter's link at another gateway, of which this site knows nothing.
  const isRevisited = loaded?.type === "back_forward" || history.state?.isRevisited;
  history.replaceState({ ...stateAt(history.state?.step), isRevisited }, "", addressOf(named));
  // The tab's pass may be for another voter than the one being looked up, or for another roll.
  if (!holder || holder.serial !== named.serial) return new Booth(network, named, null, { isRevisited }).enter();
  // The form does not wait for the prover. But it is fetched now, while this gateway is known to be up.
  network.prepare();
  const hall = new Hall(network, holder, pass);
  const onStandingRoll = (roll) => (roll.hasIssued(pass) ? hall.enter() : Promise.reject(new Refusal("Ineligible", `roll ${roll.id} has no such pass`)));
  if (holder.poll === named.poll) return new Booth(network, holder, pass, { onStandingRoll }).enter();
  const poll = await network.poll(named.poll, { onRetry: screens.unreachable });
  return poll.roll === holder.roll ? hall.enter(poll, isRevisited) : new Booth(network, named, null, { poll, isRevisited }).enter();
}

function holderOf(pass) {
  try {
    return readPass(pass);
  } catch (error) {
    forgetPass();
    throw new Refusal("BadLink", error.message);
  }
}

// Opening another voting link in this tab changes only the fragment.
addEventListener("hashchange", () => location.reload());
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted || !isShowing("counted")) return;
  history.replaceState({ ...history.state, isRevisited: true }, "");
  location.reload();
});

if (given.preview) preview(given.preview, given.details);
else start().catch(screens.refused);
