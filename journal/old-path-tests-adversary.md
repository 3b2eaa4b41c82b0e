# The attacks, moved from members' batches to boxes

**The problem.** The lab's attacks were aimed at certificates, pieces, anchors, holds and the line, and those are gone. Each had to keep its harm, and aim it at what took their place.
Seeds and limits are as they were, unless a row says otherwise. [adversary.md](adversary.md) has the method.

## The map

`race`, `orphan`, `threshold`, `whale`, `rush` and `upgrade` needed no new attack. `orphan` and `threshold` no longer revive the members for the audit.

| Trial | Was | Is |
|---|---|---|
| `repair` | a batch's six signers are wiped, three at a time | every member is wiped, and a row's two boxes one at a time, with the same 30 s. No member runs during the voting, and only t return |
| `loss` | every member is wiped, and the audit names the earlier ballots | every member and Q boxes. It names exactly those that only they had, and passes with one old disk back |
| `secrecy` | the thief works each anchor's opening out | it is shown the stored opening, whose secret is now random |
| `flood` | silent connections at the port for members | as many at the replica. Stubs and stores stall too |
| `dishonest-members` | certificates with five signatures, one twice, or a false or borrowed sixth | the same with `Held`s, in `dishonest-box`. Here members sign as boxes |
| | honest members are asked to sign illegal, foreign and copied ballots | honest boxes are, in `dishonest-gateway` |
| | eight ways to answer a batch, each with a poll; false pieces | ten ways to answer a store and three to answer a fetch, in `dishonest-box`. So this trial has three polls for nine. Its audit may never be unavailable, where five liars could make it so |
| | false anchors, and shares on them; true anchors, and then silence | a stranger's note; true notes, and then silence. A share now has the whole proof, and is forged in the old five ways |
| `dishonest-gateway` | says "in line", and drops the ballot | holds the voter with a false ticket; always has room; gives a pause of an hour |
| | bends a true certificate | bends a true bundle, sends it after 10 s, and forges beats |
| | gives a certificate a false sum | a false total, before, beside and after the true one, in `dishonest-box` |
| | uses up voters' quotas at the members | stores their ballots at every box, and bundles none. Quotas are no longer by voter |
| | hides batches | hides and alters rows |
| `siege` | empty certificates; a member stores no more than was paid for | empty bundles and beats, false stubs, stalled stores, unread fetches and logs, vain bundles and endless runs; a box keeps one copy of a ballot |
| raid `line` | 170 stalled polls fill the line | their stubs overfill the gateway's memory of voters. The gateway is no longer allowed a further GiB |
| raid `memory` | 160 own gateways withhold a last byte from a member | from a box and its replica, which together keep to the replica's 2 GiB |
| raid `disks` | a second gateway renews the first one's quota | the same, with the boxes' quota of bytes |
| raid `repairs` | operators leave rebuilt pieces unread | strangers leave ballots unread, while an auditor and a wiped box need them |
| raid `junk` | | new: a named refusal at each door |
| act `commands`, `controls`, `split`, `voters` | forged batches and their receipts | forged bundles and theirs |
| act `key` | a swapped anchor; a batch with another sum | forged totals, and a second one that Q boxes have signed |
| act `slices` | a member that opens one sends an anchor | it stores the opening, so its folder is watched |
| act `erasure` | the members go on taking ballots | they keep their openings |
| act `epochs` | "you have set your anchor" | "you have noted that your slice is stored" |
| act `refusals` | herded gateways get false refusals and a false seal | false verdicts from a box. From a leader also on bundles, and a false seal. Gateways need honest boxes, so they are not herded, and a follower tells only the first |
| act `rows` | | new: false rows in the log's stream |
| act `seal` | false lapses | forged and altered beats; false tickets |
| act `censorship`, and `TestOneLiarSealsOnTwoHonestGatewaysLinesWithNoMark` | batches are dropped, and a seal forged or brought about | bundles are dropped, and the beats that await them. The result must warn, though only the first is `cut_short` |
| `TestAnOperatorThatNeverReachesTheGatewaysIsSetAside` | | merged into the next, with an operator that only sends heartbeats |
| `TestAnOrganiserAndAGatewayCanSetAsideOnlyWhoMissesItsWork` | releases name every member | beats hold a poll until it is cut short |

**Not replaced:** a carried poll still has anchors, and no trial now forges one.

## What they found

- [A second gateway could empty the first one's quota](bugs/quota-moved-by-a-copy.md), in `disks`.
- [An audit named nobody after a fork](bugs/audit-fails-at-a-fork.md), in `split`.
- A dishonest gateway that gives a late voter any ticket has them told `NotCounted`, and not `TooLate`. The checker calls that a violation. It is left: checking tickets would not help, since a gateway can backdate its own. The liar gives none after the close.

## Can they fail?

The product was built six times with one check removed, and given to the lab with `--bin`.

| Removed | Trial | Showed |
|---|---|---|
| a box's check of proofs | `dishonest-gateway` | 1,000 votes signed for |
| the expiry of a `Held` | `dishonest-gateway` | the old bundle got as far as its row's verdict |
| the count of `Held`s | `dishonest-box` | 1,000 votes taken, and an audit that says fraud |
| the check of a fetched ballot against its row | `dishonest-box` | an audit that says unavailable |
| a ticket's signature | act `seal` | three late ballots counted |
| one total for each poll | act `key` | the total changed |

## Wrong guesses

- A conduct for each poll, as members had, cannot work for a box: a store mixes polls, and a gateway shuns a box for 5 s after a false word. The box takes them in turn, and further voters come if it has not been through all.
- The lying box first asked the ledger for each store's poll. On a crowded machine that made it late, and in one run no receipt rested on it.
- `disks` first waited for the disk to shrink. A segment is freed only when it is full or ten minutes old, so it looks at the quota.
- `authors` never met a following liar of three, seemingly since each transfer took a whole round of the gateway's turns. It now makes a few reads in between.
- The lying gateway took a client's `OPTIONS` probe for an empty ballot, and hoarded it.
