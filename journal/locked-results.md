# Locked results

**The problem.** An organiser wants to see a result before anybody else. The cryptography gave that one more seat in each dealing. But the release comes after
the poll is final, when the rules have forgotten the job, and when gateways, watches, proof caches and the console all take its record for fixed.

Nothing here was timed. The choices went by what could go wrong, and only the chosen options were built.

## Where the release goes

| Option | Verdict |
|---|---|
| A milestone after the payment, as the first format had it | Every cache of a final record would be wrong, and a record's two ends would differ in archives |
| Keep the job open until the release | Members would wait for their pay, and the rules would hold each such job for a whole retention |
| Beside version 2's notes, in `GetJob` | That index is left out of the state on which replicas agree, and a rule must read this |
| **A leaf of its own, a table in the agreed state, and `GetRelease`** | Chosen. A poll with no lock makes no more calls than before |

The rules get the stored job with the entry, as they get a former operator. That alone is not enough. An operator who has just left is still in memory, but a job that has
just ended, or a release that has just been logged, is neither there nor on disk until its group is saved. So each `Unlock` begins a group.

## One blob

The first format named the release and the pad by two hashes, and attached only the release. Then nothing would show that any replica had stored the pad,
which is all that a reader has once the dealings are gone. Now both are one attachment, so the k attestations cover both.

An attestation cannot cover the job's digest, since the check of signatures has no final jobs. So a replica attests only once the job's end is cosigned, when its number can mean no other job in that era.

## The key

It follows from the paying key and the request's nonce and expiry. Deriving it from the registrar would give it to whoever issues passes. A quote comes before the nonce, so until the signing a spec has
zeros of a key's size. The one function that signs writes fills them in, so no caller can send a blank.

## What a review found

A second reader went through the rules, replicas, clients, console and both audits, and ran a poll on four replicas. They found no way for a stranger to read a result early, or for a false release to pass. These were mended:

- **One key could serve two polls.** It first followed from the nonce alone, which the console keeps when it launches a draft again. No attack on that is known, since a release is made only from verified dealings, but the analysis assumes a new key.
- **`results --json` gave a locked result with no mark**, since warnings are left out of JSON. A script that has the paying key, and publishes at the callback, could not tell. It now has `locked`. The other forms only warn.
- **`poll release` took any earlier archive of the poll**, even one with no dealings, and said that it was saved. It now opens it.
- `audit --quick --unlock` of a live poll fetched no dealings, and said that they could not be had.

## What is left

- A release after the retention is refused, although an archive could prove it. Replicas would have to take back megabytes of dealings. `audit --unlock` reads such an archive for its organiser alone.
- Only the console saves an archive unasked, and only while it runs. An organiser who neither releases nor exports within the retention loses the result.
- The JavaScript module has no code for operator keys or dealings, so it cannot lock or release.
- The key is 13 KB, in the request itself, so every reader of a locked poll's record fetches it.
