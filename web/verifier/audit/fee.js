// "Money" in docs/jobs.md.
import { list } from "../bytes.js";
import { same } from "../log/protobuf.js";
import { requiring } from "./report.js";

const paying = requiring("wrong fee");

function payouts(poll) {
  const { keyed, final } = poll.record;
  const { committee, threshold, fee } = poll.spec;
  // A quick audit reads no batch, and takes the record's word for who signed them.
  const { batchesSigned } = poll.count ?? final;
  const signatures = batchesSigned.reduce((sum, count) => sum + BigInt(count), 0n);
  paying(batchesSigned.length === committee && signatures > 0n, "the record does not say who signed the batches");
  const t = BigInt(threshold);

  // Work is counted in parts of which the fee has 3·t·signatures.
  let [work, paid] = [0n, 0n];
  const all = list(committee, (i) => {
    const did = (works) => BigInt(works.some(({ member }) => member === i + 1));
    work += (did(keyed.dealings) + did(final.shares)) * signatures + BigInt(batchesSigned[i]) * t;
    const amount = (fee * work) / (3n * t * signatures) - paid;
    paid += amount;
    return { account: poll.operator(i + 1), amount };
  });
  return all.filter((payout) => payout.amount > 0n);
}

export async function checkFee(poll) {
  const { payment } = poll.record;
  const { fee } = poll.spec;
  if (poll.failure) {
    paying(same("Payment", payment, { refund: fee }), "the fee of a failed poll was not refunded in full");
    return `the fee of ${fee} was refunded`;
  }
  await poll.job();
  paying(same("Payment", payment, { payouts: payouts(poll) }), "the fee was not divided among the members by their work");
  return `the fee of ${fee} went to ${payment.payouts.length} members, each according to its work`;
}
