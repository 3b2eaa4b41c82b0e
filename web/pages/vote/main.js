import { connect, readPass, Refusal } from "../../module/quorumglass.js";
import { dropStrayTaps } from "../common/taps.js";
import { Booth } from "./booth.js";
import { isShowing, startFrame } from "./frame.js";
import { Hall } from "./hall.js";
import { Holder, showKnownName } from "./holder.js";
import { preview } from "./preview.js";
import { Proxies } from "./proxies.js";
import * as screens from "./screens.js";
import { addressOf, Drawer, forgetPass, readAddress, rememberLink, stateAt, voterInAddress } from "./storage.js";
import { firstGateways, given } from "./site.js";

dropStrayTaps();

// These are set once the page is using a pass, and once that is known to be a standing roll's.
let person, hall;

async function start() {
  const { voter, pass, proxies, opened } = readAddress();
  const [loaded] = performance.getEntriesByType("navigation");
  const roundTripMs = loaded && loaded.responseEnd - loaded.requestStart;
  const network = await connect({ ...firstGateways(), genesis: given.genesis, roundTripMs });
  startFrame(network);

  const holder = pass && holderOf(pass);
  if (!voter && !holder) return screens.lookUp(Drawer.voters(network));
  if (holder) for (const proxy of proxies) holderOf(proxy.pass); // a link that was cut short must not lose a vote in silence
  const named = voter ?? holder;
  if (holder) rememberLink(holder);
  // Back may have led here from another voter's link at another gateway, of which this site knows nothing.
  const cameBack = loaded?.type === "back_forward";
  const isRevisited = cameBack || history.state?.isRevisited;
  history.replaceState({ ...stateAt(history.state?.step), isRevisited }, "", addressOf(named));
  showKnownName(network, named);
  // The tab's pass may be for another voter than the one being looked up, or for another roll.
  if (!holder || holder.serial !== named.serial) return new Booth(network, named, null, { isRevisited }).enter();
  // The form does not wait for the prover. But it is fetched now, while this gateway is known to be up.
  network.prepare();
  const usePass = () => (person = new Holder(network, holder, opened, cameBack));
  const enterHall = (poll) => {
    person.watchForOthers(Boolean(opened) && !cameBack);
    hall = new Hall(network, holder, pass, person, new Proxies(network, holder, pass, proxies, person));
    return hall.enter(poll);
  };
  const onStandingRoll = (roll) => (roll.hasIssued(pass) ? enterHall() : Promise.reject(new Refusal("Ineligible", `roll ${roll.id} has no such pass`)));
  if (holder.poll === named.poll) {
    usePass();
    return new Booth(network, holder, pass, { onStandingRoll }).enter();
  }
  const poll = await network.poll(named.poll, { onRetry: screens.unreachable });
  if (poll.roll !== holder.roll) return new Booth(network, named, null, { poll, isRevisited }).enter();
  usePass();
  return enterHall(poll);
}

function holderOf(pass) {
  try {
    return readPass(pass);
  } catch (error) {
    forgetPass();
    throw new Refusal("BadLink", error.message);
  }
}

// Opening another voting link in this tab changes only the fragment. So does a move between
// a roll's polls, which needs no reload: that would lose the pass where nothing can be stored.
addEventListener("hashchange", () => hall?.goTo(voterInAddress()) || location.reload());
// The browser may keep the whole page, and show it again to whoever presses Back.
addEventListener("pagehide", ({ persisted }) => persisted && person?.ask());
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted || hall || !isShowing("counted")) return;
  history.replaceState({ ...history.state, isRevisited: true }, "");
  location.reload();
});

if (given.preview) preview(given.preview, given.details);
// A static site may lack the header that forbids frames, in which another page could steer the voter's taps.
else if (top === self) start().catch(screens.refused);
