import { connect, Refusal } from "/module/quorumglass.js";
import { Booth } from "./booth.js";
import * as screens from "./screens.js";
import { addressOf, Drawer, forgetPass, readAddress } from "./storage.js";

async function start() {
  const { voter, pass } = readAddress();
  // This code came from the gateway, so a pinned id here would add nothing.
  const network = await connect({ gateways: [location.origin], trustGateway: true, onRetry: screens.unreachable });
  screens.footer(network);

  const holder = pass && (await holderOf(network, pass));
  if (!voter && !holder) return screens.lookUp(Drawer.voters(network));
  const address = addressOf(voter ?? holder);
  history.replaceState(null, "", address);
  // The tab's pass may be for another voter than the one being looked up.
  const isHolder = holder && addressOf(holder) === address;
  await new Booth(network, voter ?? holder, isHolder ? pass : null).enter();
}

async function holderOf(network, pass) {
  try {
    return await network.readPass(pass);
  } catch (error) {
    if (error.reason !== "Malformed") throw error;
    forgetPass();
    throw new Refusal("BadLink", error.message);
  }
}

// Opening another voting link in this tab changes only the fragment.
addEventListener("hashchange", () => location.reload());

start().catch(screens.refused);
