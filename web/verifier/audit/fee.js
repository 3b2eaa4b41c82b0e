// "Money" in docs/jobs.md.
import { equal, list } from "../bytes.js";
import { same } from "../log/protobuf.js";
import { requiring } from "./report.js";

const paying = requiring("wrong fee");

/** Lists the kinds of work that are paid, each as how much of it every member did. */
export function committeeWork({ record, spec }) {
  return [record.keyed.dealings, record.final.shares].map((works) => ({
    all: BigInt(spec.threshold),
    done: list(spec.committee, (i) => BigInt(works.some(({ member }) => member === i + 1))),
  }));
}

/** Version 2 pays for signing batches too. */
export function workWithBatches(poll) {
  // A quick audit reads no batch, and takes the record's word for who signed them.
  const done = (poll.batchCount ?? poll.record.final).batchesSigned.map(BigInt);
  const all = done.reduce((sum, count) => sum + count, 0n);
  paying(done.length === poll.spec.committee && all > 0n, "the record does not say who signed the batches");
  return [...committeeWork(poll), { all, done }];
}

function payouts(poll) {
  const { committee, fee } = poll.spec;
  const kinds = poll.version.paidWork(poll);
  // Work is counted in parts, of which each kind has as many.
  const parts = kinds.reduce((product, { all }) => product * all, 1n);
  let [work, paid] = [0n, 0n];
  const amounts = list(committee, (i) => {
    for (const { all, done } of kinds) work += (done[i] * parts) / all;
    const amount = (fee * work) / (BigInt(kinds.length) * parts) - paid;
    paid += amount;
    return { account: poll.operator(i + 1), amount };
  });
  return amounts.filter((payout) => payout.amount > 0n);
}

/** Checks what an archive of version 3 shows of the request's charge. */
export async function checkCharge(poll) {
  const { charge } = (await poll.proved()).events.requested;
  if (!charge) return;
  const { maxCharge } = poll.spec;
  paying(equal(charge.account, poll.record.requested.requester) && (!maxCharge || charge.amount <= maxCharge), "the charge is not one that the requester agreed to");
  paying(charge.amount >= charge.eachKeeper * BigInt(poll.erasAtRequest[0].replicas.length), "the keepers got more than the charge");
}

export async function checkFee(poll) {
  const { payment } = poll.record;
  const { fee } = poll.spec;
  if (poll.failure) {
    paying(same("Payment", payment, { refund: fee }), "the fee of a failed poll was not refunded in full");
    return `the fee of ${fee} was refunded`;
  }
  await poll.parameters();
  paying(same("Payment", payment, { payouts: payouts(poll) }), "the fee was not divided among the members by their work");
  return `the fee of ${fee} went to ${payment.payouts.length} members, each according to its work`;
}
