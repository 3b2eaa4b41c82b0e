// "Releases, lapses and the seal" in audit/version-2.md. What the seal says of the ballots is checked with them.
import { bigEndian } from "../bytes.js";
import { signed } from "../crypto/signature.js";
import { requiring } from "./report.js";

const sealing = requiring("wrong seal");

function checkRelease({ network, record }, gateway, { turnedAway, servingSinceMs, unreached, leftInLine, signature }) {
  const rest = leftInLine ? [unreached, leftInLine] : unreached ? [unreached] : [];
  const numbers = [turnedAway, servingSinceMs, ...rest].map((number) => bigEndian(number));
  const holds = signed(gateway.key, signature, "quorumglass/v2/release\n", network.id, record.requested.digest, ...numbers);
  sealing(holds, `${gateway.url} did not sign its release`);
}

function checkReport({ network, record }, gateway, { unreached, signature }) {
  const holds = signed(gateway.key, signature, "quorumglass/v2/report\n", network.id, record.requested.digest, bigEndian(unreached));
  sealing(holds, `${gateway.url} did not sign its report`);
}

function checkLapses({ network, spec }, gateway, lapses) {
  const rising = lapses.every((lapse, i) => lapse.replica > (lapses[i - 1]?.replica ?? 0) && lapse.replica <= network.replicas.length);
  sealing(lapses.length === network.signers && rising, `the lapse of ${gateway.url} is not on the word of ${network.signers} replicas`);
  for (const { replica, fromMs, untilMs, signature } of lapses) {
    sealing(untilMs >= spec.closesMs && untilMs - fromMs >= 1500n, `a lapse of ${gateway.url} is too early or too short`);
    const message = ["quorumglass/v2/lapse\n", network.id, gateway.key, bigEndian(fromMs), bigEndian(untilMs)];
    sealing(signed(network.replicas[replica - 1], signature, ...message), `replica ${replica} did not sign its lapse of ${gateway.url}`);
  }
}

export function checkSeal(poll) {
  const { record, spec } = poll;
  const { timeMs, holds, cutShort } = record.sealed;
  const { gateways } = record.requested;
  sealing(timeMs >= spec.closesMs, "the poll was sealed before its close");
  sealing(holds.length === gateways.length, "the seal does not have a hold for each gateway");
  holds.forEach(({ release, lapses, report }, i) => {
    if (report) checkReport(poll, gateways[i], report);
    sealing(!release || lapses.length === 0, `${gateways[i].url} has both released the poll and lapsed`);
    if (release) checkRelease(poll, gateways[i], release);
    else if (lapses.length > 0) checkLapses(poll, gateways[i], lapses);
    else sealing(timeMs >= poll.sealsBy, `the poll was sealed while ${gateways[i].url} still held it`);
  });

  const released = holds.filter((hold) => hold.release).length;
  const lapsed = holds.filter((hold) => hold.lapses.length > 0);
  const lately = lapsed.filter((hold) => hold.lapses.some((lapse) => lapse.fromMs > spec.closesMs - 60_000n));
  const early = holds.some((hold) => hold.release?.leftInLine > 0);
  const due = early || released + lapsed.length < holds.length || (released === 0 && holds.length > 0) || lately.length >= 2;
  sealing(cutShort === due, `the poll is ${due ? "not" : "wrongly"} marked as cut short`);
  return `${released} of ${holds.length} gateways released the poll; ballots counted after its close: ${poll.turnout.afterClose}`;
}

/** Gives a sentence that names some gateways, or false if there are none. */
export const naming = (text, some) => some.length > 0 && `${text} ${some.map(({ url }) => url).join(", ")}.`;

/** Says, by audit/version-2.md, why voters who came in time may have been shut out. It is empty if nothing shows that. */
export function shutOut({ record, spec }, notes) {
  if (!record.sealed) return [];
  const holds = record.sealed.holds.map((hold, i) => {
    const note = notes.find(({ leftInLine }) => leftInLine.gateway === i);
    return { ...hold, url: record.requested.gateways[i]?.url, left: note?.leftInLine.ballots };
  });
  const neededSince = [spec.opensMs, (record.keyed?.timeMs ?? 0n) + 10_000n].reduce((a, b) => (a > b ? a : b));
  const silent = holds.filter((hold) => !hold.release);
  const restarted = holds.filter((hold) => hold.release?.servingSinceMs > neededSince);
  const turnedAway = holds.reduce((sum, hold) => sum + (hold.release?.turnedAway ?? 0), 0);
  if (!record.sealed.cutShort && silent.length + restarted.length + turnedAway === 0) return [];

  const left = holds.reduce((sum, hold) => sum + ((hold.release ? hold.release.leftInLine : hold.left) ?? 0), 0);
  return [
    "Voters who came in time may have been shut out.",
    naming("These gateways did not release the poll:", silent),
    naming("These gateways began again while the poll was open, or stood still at its close:", restarted),
    left > 0 && `Ballots left in line, by the gateways' own counts: ${left}.`,
    naming("It is not known how many were left in line at", silent.filter((hold) => hold.left === undefined)),
    turnedAway > 0 && `Ballots turned away by a full line: ${turnedAway}.`,
  ].filter(Boolean);
}
