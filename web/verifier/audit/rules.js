// The rules of docs/jobs.md, as far as a poll's record shows them.
import { equal, hex, utf8 } from "../bytes.js";
import { same } from "../log/protobuf.js";
import { enums, schema } from "../log/schema.js";
import { isBaseURL, isHostPort } from "./addresses.js";
import { requiring } from "./report.js";

const rule = requiring("broken rule");
const earlier = (a, b) => (a < b ? a : b);

// The milestones that come after the request and before the end, in order.
const stages = ["drawn", "keyed", "sealed", "closed"];

// Gives the deadline of the stage that follows so many of those.
function deadline({ network, record, spec, closesMs }, reached) {
  const next = record[stages[reached]];
  if (reached < 2 && record.carried && (!next || next.timeMs >= record.carried.timeMs)) return spec.closesMs;
  if (reached === 0) return earlier(record.requested.timeMs + (spec.drawWindowMs || network.drawWindowMs), spec.closesMs);
  if (reached === 1) return earlier(record.drawn.timeMs + spec.keygenWindowMs, spec.closesMs);
  return closesMs + spec.decryptWindowMs;
}

export const enoughBallots = ({ spec, turnout }) => turnout.ballots >= Math.max(1, spec.minBallots) && turnout.weight >= spec.minWeight;

/** Throws unless the record has the parts that the other checks take for granted. Gives how many stages it passed. */
export function checkShape(poll) {
  const { record } = poll;
  const reached = stages.filter((kind) => record[kind]).length;
  rule(stages.slice(0, reached).every((kind) => record[kind]), "the record skips a milestone");
  rule(poll.failure || reached === stages.length, "the poll is complete, and never closed");
  return reached;
}

function checkLimits({ spec, groups }) {
  const isWindow = (ms) => ms >= 100 && ms <= 24 * 60 * 60 * 1000;
  rule(spec.registrar.length === 32, "the request names no registrar");
  rule(spec.rollSize <= spec.maxVoters && spec.minWeight <= spec.maxWeight, "the request's roll or least weight is beyond its cap");
  rule(spec.opensMs >= 0 && spec.opensMs < spec.closesMs, "the poll does not open before it closes");
  rule(isWindow(spec.keygenWindowMs) && isWindow(spec.decryptWindowMs), "a window of the request is out of range");
  rule(groups.length > 0 ? spec.groupMinimum >= 2 : spec.groupMinimum === 0, "the group minimum does not fit the groups");
}

function checkTexts({ spec }) {
  const { title, description, organiser, contact, groups, breakdowns, questions } = spec;
  const prose = [description, ...questions.map((q) => q.description)].map((text) => text.replaceAll("\n", " "));
  const asked = questions.map((q) => q.text);
  const names = [title, ...groups, ...questions.flatMap((q) => [...q.options, ...q.labels]), organiser, contact];
  names.push(...breakdowns.flatMap((b) => [b.name, ...b.groups]), ...questions.flatMap((q) => q.categories.map(({ name }) => name)));
  const fit = (texts, most) => texts.every((text) => utf8(text).length <= most && !/\p{Cc}/u.test(text));
  rule(fit(prose, 4096) && fit(asked, 1024) && fit(names, 256), "a text of the request is too long, or has a control character");
  rule(fit([[...prose, ...asked, ...names].join("")], 32 << 10), "the request's texts are too long together");
  const distinct = (texts) => new Set(texts).size === texts.length;
  rule([spec, ...breakdowns].every((b) => distinct(["", ...b.groups])), "a group has no name of its own");
  rule(distinct(breakdowns.map(({ name }) => name)), "a breakdown has no name of its own");
  const isLabelled = ({ kind, labels, min, max }) => labels.length === 0 || (enums.Kind[kind] === "SCALE" && labels.length === max - min + 1);
  rule(questions.every(isLabelled), "a question's labels are not those of its scale");
}

function checkTimes(poll) {
  const { record, spec } = poll;
  const { requested, drawn, keyed, closed, final } = record;
  rule(requested.timeMs < spec.closesMs, "the poll was requested after its close");
  rule(!drawn || drawn.timeMs < deadline(poll, 0), "the committee was drawn too late");
  rule(!keyed || keyed.timeMs < deadline(poll, 1), "the key was made too late");
  rule(!closed || closed.timeMs >= poll.closesMs, "the poll closed early");
  rule(!closed || final.shares.every((share) => share.timeMs >= closed.timeMs && share.timeMs < deadline(poll, 4)), "a share came out of time");
}

function checkTurnout(poll) {
  const { record, spec, turnout } = poll;
  rule(turnout.ballots <= spec.maxVoters && turnout.weight <= spec.maxWeight, "the poll counted more than its cap");
  rule(record.keyed || turnout.ballots === 0, "ballots were counted without a key");
  if (!record.closed) return;
  rule(same("Turnout", record.closed.turnout, turnout), "the turnout changed after the close");
  rule(enoughBallots(poll), "a poll with too few ballots was given a total");
  rule(turnout.groups.length === poll.groups.length, "the turnout is not of the poll's groups");
  rule(equal(record.closed.withheld, poll.version.withheld(poll)), "the wrong groups were withheld");
}

// Gives the members that every release or report names as unreached, and that signed no batch.
function outOfReach({ record, spec }) {
  const releases = record.sealed.holds.flatMap((hold) => hold.release ?? hold.report ?? []);
  const unreached = (i) => releases.length > 0 && releases.every((release) => (release.unreached >>> i) & 1);
  return Array.from({ length: spec.committee }, (_, i) => i + 1).filter((m) => unreached(m - 1) && !record.final.batchesSigned[m - 1]);
}

// Says whether the record allows the failure that it gives.
function failureAllowed(poll, reached) {
  const { sealed, final } = poll.record;
  const { absent } = final;
  const late = final.timeMs >= deadline(poll, reached);
  const stalling = (members) => members.length > poll.spec.committee - poll.spec.threshold;
  const stalled = poll.areMembers(absent) && stalling(absent);
  const fellShort = reached === 3 && !enoughBallots(poll) && final.timeMs >= poll.closesMs;
  const nobody = absent.length === 0;
  switch (poll.failure) {
    case "RandomnessTimeout":
      return reached === 0 && late && nobody;
    case "NotEnoughOperators":
      return reached === 0 && nobody;
    case "KeyGenTimeout":
      return reached === 1 && late && stalled;
    case "TooFewBallots":
      return fellShort && nobody && !stalling(outOfReach(poll));
    case "CommitteeUnreachable":
      return fellShort && stalled && equal(absent, outOfReach(poll));
    case "DecryptionTimeout":
      return reached === 4 && late && stalled;
    case "Cancelled":
      if (poll.wasSetAside) return reached === 3 && !enoughBallots(poll) && final.timeMs < poll.closesMs && nobody;
      return reached <= 2 && poll.turnout.ballots === 0 && nobody;
    case "LedgerUnavailable":
      // A poll whose ballots went to boxes may lack some just because the ledger was out until its deadline.
      return late && nobody && (reached < 2 || enoughBallots(poll) || (fellShort && Boolean(sealed.turnout) && sealed.timeMs >= deadline(poll, reached)));
    case "LedgerReset":
      return Boolean(poll.reset) && nobody;
    default:
      return false;
  }
}

/** Throws if a poll of version 2 has what only a later one can. */
export function checkNothingLater({ record, spec }) {
  const isOld = (type, message) => same(type, message, Object.fromEntries(schema[type].filter(({ number }) => number < 100).map(({ name }) => [name, message[name]])));
  rule(isOld("JobSpec", spec) && spec.questions.every((question) => isOld("Question", question)), "the request has a field of a later version");
  rule(record.moves.length === 0, "the close of a poll of version 2 was moved");
}

export async function checkRules(poll) {
  const { record, spec, failure } = poll;
  const reached = checkShape(poll);
  await poll.parameters();
  checkLimits(poll);
  checkTexts(poll);
  const gateways = new Set(record.requested.gateways.map((gateway) => hex(gateway.key)));
  const own = new Set(spec.gateways.filter(({ key }) => key.length === 32).map(({ key }) => hex(key)));
  rule(own.size === spec.gateways.length && own.size <= 4, "the request has too many gateways, or one with no key of its own");
  const mayLackAddress = spec.version >= 3;
  rule(spec.gateways.every(({ url, address }) => isBaseURL(url) && (address ? isHostPort(address) : mayLackAddress)), "a gateway of the request has a malformed URL or address");
  rule(spec.gateways.every((gateway) => gateways.has(hex(gateway.key))), "the poll's gateways leave out one of its own");
  checkTimes(poll);
  checkTurnout(poll);
  await poll.version.checkRules(poll);
  rule(!poll.reset || failure === "LedgerReset", "the poll went on after the ledger was reset");
  if (!failure) {
    rule(record.final.absent.length === 0, "a complete poll names absent members");
    return "the poll closed on time, with enough ballots and within its cap";
  }
  rule(record.final.counts.length === 0, "a failed poll has a result");
  rule(failureAllowed(poll, reached), `the poll failed as ${failure}, which its record does not allow`);
  return `the poll failed as ${failure}, which its record allows`;
}
