# Dropping history

**Problem.** A replica kept every leaf and row for good. With lone ballots at the brief's volume, version 2.1 would have grown by terabytes a year, and a wiped replica copies all of it before it votes.

**Chosen.** Bundles and their rows go once every poll that they could name has outlived the retention. Hashes and all other leaves stay. A receipt is made at the tree's tip, so it ties to a later checkpoint only through its neighbours' hashes.

## How a reader knows that only bundles are missing

Without this, a peer passes a transfer off as dropped, and the wiped replica later signs that it was never made.

| Option | For | Against |
|---|---|---|
| The state counts bundles, and a wiped replica counts the other leaves. This was the design | No change to leaves | Only a replica can check it, and only at the end. The audit of the log would have to trust its gateway |
| A leaf that announces each move of the horizon | Followers could prove it | The rules would have to remember finished polls |
| Each request counts all the bundles before it | The horizon is a request | A page cannot be judged alone, so a lying gateway fails an audit and is not passed over |
| **Each other leaf counts the bundles just before it** | One comparison, the same in the replica, gateway, client and audit | Three bytes on some leaves |

## Other choices

- **The horizon is a poll, and not a day.** A first draft gave each leaf a last day. One poll open for 90 days now holds back all later rows, but the indexes go as two ranges, and `Gone` is one comparison.
- **It stops at the latest poll,** so that it is always a leaf that is kept. An idle network keeps that poll's rows.
- **Replicas drop by their signed snapshot,** and answer by their state. A peer needs every row of the polls that are open in the snapshot. Gateways need Q equal refusals.
- **An amendment is applied alone.** Otherwise a replica that applied "expire" and "turn it off" in one group would stop at another horizon than one that applied them apart, and no snapshot could be signed. `playHorizon` has that case.
- **A box below the horizon** takes Q replicas' word for it, and starts there. A gateway that falls a whole retention behind exits, and starts at the tip.
- **Not done:** hashes in tiles, for 32 bytes a leaf in place of 73; moving keys and totals out of the state, which every savepoint hashes; voting while history is still being copied.

## Measured

`TestAReplicaKeepsUnder50KBOfAnExpiredPoll`, at 11 of 21 with three options, in keys and values before compression: 48.1 KB. The key and the total are 13.1 KB each, the leaves 12.0 and the record 6.9.
A dropped bundle leaves a key of 9 bytes and, on average, two hashes.

## Blobs

A released blob waited ten and a half minutes, and each restart began that wait again. The wait is for a write that might still name the blob, so it should run from when the blob was stored. The index now has that time, and a blob that is released after it goes at the next sweep.
