import { connect, readPass, Refusal } from "../../module/quorumglass.js";
import { dropStrayTaps } from "../common/taps.js";
import { Booth } from "./booth.js";
import { startFrame } from "./frame.js";
import { preview } from "./preview.js";
import * as screens from "./screens.js";
import { addressOf, Drawer, forgetPass, readAddress } from "./storage.js";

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
  const address = addressOf(voter ?? holder);
  history.replaceState(history.state, "", address);
  // The tab's pass may be for another voter than the one being looked up.
  const isHolder = holder && addressOf(holder) === address;
  await new Booth(network, isHolder ? holder : voter, isHolder ? pass : null).enter();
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

if (given.preview) preview(given.preview, given.details);
else start().catch(screens.refused);
