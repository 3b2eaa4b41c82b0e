// The network's health, and the rules in its genesis file.

import { digits, facts, fill, h, notice, patch, quoted } from "../common/dom.js";
import { count, date, duration, number, percent } from "./format.js";
import { keepersCard } from "./keepers.js";
import { ask, keepFresh, status } from "./live.js";
import { card, heading, table, tiles } from "./parts.js";

// A healthy ledger answers a quorum read in milliseconds.
const quorumPatienceMs = 5000;

export function networkPage(main) {
  const [health, details] = [h("div", { id: "health", role: "status" }), h("div.stack")];
  let genesis;
  fill(main, heading("Network", "The ledger orders every step of every poll, and signs a log of them."), health, keepersCard(), details);
  keepFresh(main, 2000, async () => {
    genesis ??= JSON.parse((await ask("GetGenesis", { brief: true })).genesis);
    // Only a quorum of replicas can give a checkpoint, whereas any one gives its status.
    const [ledger, log] = await Promise.all([status(), ask("GetCheckpoint")].map(inTime));
    patch(health, verdict(ledger, log));
    if (ledger) patch(details, detailsOf(genesis, ledger, log));
  });
}

function inTime(answer) {
  return Promise.race([answer.catch(() => null), new Promise((resolve) => setTimeout(resolve, quorumPatienceMs))]);
}

function verdict(ledger, log) {
  if (!ledger) return notice("bad", "The ledger is out of reach", "This gateway gets no answer from any replica, or your browser none from the gateway.");
  if (!log) return notice("bad", "The ledger has no quorum", "No ballot can be counted until enough replicas are back.");
  const { operators = 0, operatorsAway = 0 } = ledger;
  if (operators === 0) return notice("warn", "There are no operators", "The ledger is working, but no committee can be drawn.");
  if (3 * operatorsAway > operators) return notice("warn", "Many operators are away", "The ledger is working, but committees may fall short.");
  return notice("good", "The network is healthy", "Enough replicas are answering, and at least two thirds of the operators are present.");
}

function detailsOf(genesis, ledger, log) {
  const { operators = 0, operatorsAway = 0, addresses = [] } = ledger;
  const role = (i) => (i + 1 === ledger.leader ? h("span.pill.good", "Leader") : h("span.muted", "Not leading"));
  return [
    tiles(
      ["Replicas", number(addresses.length), `${genesis.signers} must sign the log`],
      ["Operators present", percent(operators - operatorsAway, operators), `${number(operatorsAway)} of ${number(operators)} away`],
      ["Live polls", number(ledger.openJobs), `the last number given out is ${ledger.jobs ?? 0}`],
      ["Signed log", number(ledger.head?.size), "events"],
    ),
    h("div.columns",
      h("div.stack",
        card("Ledger", h("span.muted.small", `Term ${number(ledger.term)} · ${date(ledger.timeMs ?? 0)}`),
          table("Replicas", [
            ["No.", (i) => i + 1, ".id"],
            ["Address", (i) => h("code", quoted(addresses[i]))],
            ["Role", role, ".end"],
          ], [...addresses.keys()], "No replica is known."),
        ),
        card("Gateways", h("span.muted.small", "Any of them takes any poll's ballots"),
          table("Gateways", [["Address", ({ url }) => h("code", quoted(url))], ["Key", ({ key }) => h("code", key.slice(0, 8)), ".end"]], genesis.gateways ?? [], "There are none."),
        ),
        log && card("Latest checkpoint", h("span.muted.small", count(ledger.head?.size, "event")), h("pre", log.checkpoint.trim())),
      ),
      genesisCard(genesis, ledger.network),
    ),
  ];
}

function genesisCard(genesis, id) {
  return card("Genesis", null,
    h("div.stack.tight", h("p.muted.small", "The network's id"), digits(id)),
    facts(
      ["Name", quoted(genesis.name)],
      ["Profile", genesis.profile === "toy" ? "toy: ballots are not secret" : genesis.profile],
      ["Replicas that must sign", `${genesis.signers} of ${genesis.replicas.length}`],
      ["Least stake, at founding", number(genesis.min_stake)],
      ["Charge for a draw, at founding", number(genesis.draw_charge)],
      ["Ballots are kept for", duration(genesis.retention_ms)],
    ),
  );
}
