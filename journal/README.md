# The journal

One file for each decision: the problem, the options with their numbers, the choice, and what we guessed wrong. An entry is true of
the day that it was written; [docs/](../docs) describes the code as it is. The *earlier prototype* is an experiment that came
before this repository and is not in it.

| Cryptography | |
|---|---|
| [proof-engine](proof-engine.md) | what an early commitment keeps, and how little arithmetic will do |
| [short-proof](short-proof.md) | a second engine for ballots; the smaller dealing; our own NTT; timing |
| [slots-and-questions](slots-and-questions.md) | large totals, every kind of question, and withheld groups |
| [wide-and-ranked-ballots](wide-and-ranked-ballots.md) | 2,048 slots, rankings as power sums, passes for a roll, and changed votes |
| [disclosure](disclosure.md) | withholding across breakdowns, dealing precincts, and what weights still show |
| [threshold-bfv-layers](threshold-bfv-layers.md) | building the threshold scheme on the proof engine |
| [vector-instructions](vector-instructions.md) | AVX-512 and AVX2 for the field and the hash |
| [cryptography-review](cryptography-review.md) | an adversarial review of the scheme, and of anchors |
| [cryptography-review-2](cryptography-review-2.md) | the same for the short proof, slots, groups, clashes, openings and the beacon |
| [folded-slices](folded-slices.md) | version 3's slices, shares, totals and lock: doing without anchors |
| [draw-and-beacon](draw-and-beacon.md) | the draw and its randomness |
| [long-polls](long-polls.md) | a larger committee and a day to decrypt, for polls of over a week |
| [threshold-beacon](threshold-beacon.md) | a beacon that no replica holds, and a founding with no trusted machine |

| The ledger | |
|---|---|
| [counting-rules](counting-rules.md) | who wins: which ties matter, exact arithmetic, and checks against real elections |
| [elections](elections.md) | seats, budgets and breakdowns in the tools, and real ballots cast through them |
| [founding-defaults](founding-defaults.md) | the signers, capacities and HTTPS that a new network gets |
| [parties](parties.md) | founding over the network, names, and who may be drawn in a small one |
| [parties-trial](parties-trial.md) | that guide followed by somebody who did not build it, and a review |
| [rules-state-machine](rules-state-machine.md) | what the rules keep, and how they are checked |
| [rows-in-the-replica](rows-in-the-replica.md) | how a replica stores rows and takes beats and totals, and how the log is followed |
| [witness-for-a-timeout](witness-for-a-timeout.md) | what the log must show before members are blamed |
| [edition-3](edition-3.md) | ballots in keepers' boxes, the seal by beats, and rolls on the ledger |
| [edition-4](edition-4.md) | a seal that waits in doubt, counts only served time, and is clean only on evidence |
| [edition-5](edition-5.md) | its formats, with the options that were rejected, and how it is kept off |
| [edition-6](edition-6.md) | what it changes, and the options that were rejected |
| [elections](elections.md) | contests, and formats for an election, its languages, skips, pictures and paper |
| [work-at-the-boxes](work-at-the-boxes.md) | how dealings and shares reach the ledger through a box, and why the first build collapsed under overload |
| [the-cost-of-a-close](the-cost-of-a-close.md) | the messages that a close can do without, the line's places, and what stands between it and its limit |
| [shards-in-step](shards-in-step.md) | which box a poll prefers, why a shard with a dead box ended last, and what the leader pays for a close |
| [keys-under-overload](keys-under-overload.md) | why edition 5 made fewer keys than 3.1 on full processors, and where a close spends them |
| [keys-on-far-links](keys-on-far-links.md) | the round trips from a request to its key, and what a rolling restart adds |
| [what-members-and-boxes-pay](what-members-and-boxes-pay.md) | a profile of operators and boxes in a close, a cheaper prover, and why neither halves |
| [cheaper-keys](cheaper-keys.md) | huge pages, faster hashing and shorter queues; why the rest of a key is flat |
| [twenty-thousand-open](twenty-thousand-open.md) | requests beside a long line, and a replica's locks and garbage at a large close |
| [checkers-allowances](checkers-allowances.md) | which of the checkers' allowances were taken back, and why the rest stay |
| [a-gateways-evidence](a-gateways-evidence.md) | how a gateway shows that it served through a close, and what it cannot show |
| [replicas-in-edition-5](replicas-in-edition-5.md) | the index and the relay, a long line for draws, the applying thread, and syncs in a row |
| [members-at-the-boxes](members-at-the-boxes.md) | a member's way to its carrier and round it, early proofs, an operator's CPU time, and processors that fall short |
| [gateways-in-edition-5](gateways-in-edition-5.md) | how gateways tell of a dead shard, a crowd and a voter who is too heavy |
| [crowds-on-real-nodes](crowds-on-real-nodes.md) | why a connection waits only once, every run of a crowd, and what a ballot costs |
| [the-lobby](the-lobby.md) | why handshakes wait outside, and the table of crowds at its real size |
| [crowds-on-a-whole-machine](crowds-on-a-whole-machine.md) | why crowds were not played on many machines |
| [what-crush-lost](what-crush-lost.md) | why `crush` lost more voters than in 3.1, and how voters who were owed a receipt were lost |
| [small-polls-in-the-lobby](small-polls-in-the-lobby.md) | how far other polls can be kept from a crowd, and why a ballot's CPU stays at 0.9 |
| [turns-to-read](turns-to-read.md) | the stall of gateways on many cores, reproduced, and what a turn costs |
| [stubs-wait-aside](stubs-wait-aside.md) | why uploads must pass stubs, the designs that did less, and what else gateways did to `nation` |
| [gateway-3](gateway-3.md) | who a gateway awaits, its one queue, and what overload still costs |
| [members-of-version-3](members-of-version-3.md) | when a member opens, notes and prepares, and how it learns of a moved close |
| [checking-work-at-a-box](checking-work-at-a-box.md) | what a box knows of its polls, when it says that it is behind, and what a dealing or a share costs it |
| [box-store](box-store.md) | how a ballot box keeps ballots, and what a shard costs |
| [work-in-the-store](work-in-the-store.md) | how a box keeps dealings and shares |
| [review-of-work-at-the-boxes](review-of-work-at-the-boxes.md) | tries to lose a dealing or a share |
| [upgrade-to-edition-5](upgrade-to-edition-5.md) | a network of 3.1 upgraded under load, with half of its operators left behind |
| [boxes-from-memory](boxes-from-memory.md) | what a box keeps in memory for a ballot, and where the rest of its time goes |
| [replica-engine](replica-engine.md) | driving raft from a core with no I/O |
| [recovery-gate](recovery-gate.md) | coming back with an old or empty disk |
| [fences](fences.md) | a restart while just half of the replicas are open |
| [coming-back](coming-back.md) | how soon the network serves again after an outage |
| [cosigning](cosigning.md) | Q signatures on each checkpoint: which sizes, floors, forks, and the cost |
| [ledger-time](ledger-time.md) | one time from several clocks, and how an outage shows |
| [damaged-disks](damaged-disks.md) | scrubbing, rebuilding, and what a lost database had promised |
| [lying-peer](lying-peer.md) | screening raft's messages; what it takes to fork, by simulation |
| [signed-snapshots](signed-snapshots.md) | a snapshot that one liar cannot poison |
| [reset](reset.md) | starting again from one copy, and proving what that loses |
| [restored-machines](restored-machines.md) | telling a restored replica from a sound one, and counting it with bars and empty disks |
| [witnesses](witnesses.md) | gateways keep the ledger from opening on old disks, and a replica of 3.0 counts as down |
| [handover-in-a-lull](handover-in-a-lull.md) | the submitter of a charter waits for closing polls, and the replicas do not |
| [a-rolls-polls-by-time](a-rolls-polls-by-time.md) | how the replicas say which of a roll's polls were open at a time, with no new index |
| [memory-across-restarts](memory-across-restarts.md) | a failed attempt to let a replica restart, and a handover go on, while another is down |
| [blobs](blobs.md) | keeping bulky data out of the log |
| [checking-commands](checking-commands.md) | every replica checks every command, and what an attack on the design found |
| [batches-a-second](batches-a-second.md) | how many batches the ledger takes, and when gateways use followers |
| [ledger-node](ledger-node.md) | where a replica's work goes |
| [prices](prices.md) | settings that keepers can change, and what work and room cost |
| [setting-aside](setting-aside.md) | operators that do not work, without letting anybody frame one that does |
| [handover](handover.md) | replacing a keeper while polls are open, and what the pause is made of |
| [eras](eras.md) | charters, and how followers tell a lost history from the present one |
| [upgrade-to-3](upgrade-to-3.md) | carrying a network of version 2, and its open polls, into edition 3 |
| [certificates](certificates.md) | a gateway that renews its own |
| [editions](editions.md) | changing the rules of a running network |

| Operators, gateways and clients | |
|---|---|
| [operator-keys](operator-keys.md) | an operator decrypts one total for each job |
| [members-and-proof](members-and-proof.md) | a member believes no single replica; the seat as a core; lost keys |
| [poll-secrets](poll-secrets.md) | erasing epoch keys while long polls stay open |
| [keeping-ballots](keeping-ballots.md) | pieces, not copies |
| [members-dial-out](members-dial-out.md) | streams from operators to gateways; who works out the root of the pieces |
| [the-rule-on-receipts](the-rule-on-receipts.md) | a change of promise: whoever is in line at the close is counted |
| [sealing](sealing.md) | the close stops voters, not batches; the lane as a core |
| [handing-over](handing-over.md) | keeping ballots when their members leave; what an operator scrubs |
| [owed-receipts](owed-receipts.md) | two ways in which ballots that were owed a receipt were lost |
| [gateway-batches](gateway-batches.md) | how a gateway batches ballots and chooses members |
| [failover](failover.md) | one retry loop under every client |
| [finding-a-gateway](finding-a-gateway.md) | two answers to a ballot, and a voter that needs no memory |
| [client-trusts-no-gateway](client-trusts-no-gateway.md) | what to believe from a gateway |
| [other-apps](other-apps.md) | reads by GET, the OpenAPI file, and keys as text |
| [audit-archive](audit-archive.md) | one layout for an audit, live or offline |
| [audit-of-rows](audit-of-rows.md) | the audit of a poll of version 3, and archive format 2 |
| [second-verifier](second-verifier.md) | an audit in JavaScript, written from the documents, and the questions that they left |
| [second-verifier-3](second-verifier-3.md) | the same for version 3, and where its documents fell short |
| [elgamal](elgamal.md) | what lattice ballots buy, beside ElGamal on a curve |
| [rolls](rolls.md) | reading a roll without guessing; replacing a pass; a poll's defaults |
| [safe-defaults](safe-defaults.md) | refusing rare weights, and telling voters; the minimum; a number's variance |
| [console](console.md) | the organiser's app: dependencies that cost nodes nothing, one poll for one launch, and a token that is no cookie |
| [one-store](one-store.md) | one store for the command and the console, its secrets, and a key for each roll |
| [what-a-check-establishes](what-a-check-establishes.md) | a false sum, and what the quick check and the audit may claim |
| [web-pages](web-pages.md) | the voting page and the explorer, in version 1 |
| [plain-javascript](plain-javascript.md) | the page without WebAssembly: three requests in a row, and a prover in doubles |

| Speed and scale | |
|---|---|
| [earlier-figures](earlier-figures.md) | what the manual said of versions 2.1 to 3.1, their cryptography, and other systems |
| [first-rush](first-rush.md) | the first rush collapsed; the baseline |
| [pacing-draws](pacing-draws.md) | holding draws back in a rush |
| [overload](overload.md) | why a starved network never recovered, and how it does now |
| [overload-at-the-close](overload-at-the-close.md) | why six cores lost voters in a surge, and the window that stopped it |
| [limits](limits.md) | an owner and a bound for everything that a stranger can use up |
| [breaking-the-limits](breaking-the-limits.md) | what somebody who had not written them got past those bounds, and a review of sealing |
| [the-close](the-close.md) | from the close to a verified tally |
| [cheap-ballots](cheap-ballots.md) | less CPU for each ballot |
| [cheap-polls](cheap-polls.md) | less CPU for each poll; mostly what did not help |
| [key-and-tally](key-and-tally.md) | what a key, a tally and an idle operator cost in version 3 |
| [rush-and-noon](rush-and-noon.md) | three rounds of the rush against 2.1, and a `noon` that failed |
| [idle-operators](idle-operators.md) | five thousand idle operators on one machine |
| [soak-memory](soak-memory.md) | why the soak's heaps rose, and what a node keeps of polls that have ended |
| [scaling-out](scaling-out.md) | what distance and overload broke |
| [real-outages](real-outages.md) | sealing, under real power cuts on 19 machines |
| [rush-at-a-distance](rush-at-a-distance.md) | 300 closes at once, 80 ms apart: the send buffer, and the leader |
| [the-whole-day](the-whole-day.md) | 15 million ballots: too many batches, stripes, and the runs on many machines |
| [version-2-performance](version-2-performance.md) | the figures of versions 2.0 and 2.1 on one machine, and their targets |
| [version-2-many-machines](version-2-many-machines.md) | the figures of version 2's day, rushes, poll of a million and power cuts |
| [the-day-on-shards](the-day-on-shards.md) | the whole day on the new path, how shards scale, and real power cuts |
| [nation](nation.md) | 50,000 ballots a second, and its rehearsals |
| [version-3-many-machines](version-3-many-machines.md) | the figures of version 3's day, `nation`, shards and power cuts |
| [federation](federation.md) | 20,000 polls that close in one second, on many machines, and where their time goes |
| [boxes-tell-members](boxes-tell-members.md) | how boxes prove totals and ends to members in a rush, and why leaves under several checkpoints are safe |
| [a-close-in-version-4](a-close-in-version-4.md) | what a replica of 4.0 does for one poll, by cause, and what five prototypes gained |
| [what-every-signer-does](what-every-signer-does.md) | decoding, storing and garbage at a close, what edition 6 stores, and a replica that comes back |
| [batches-in-a-close](batches-in-a-close.md) | fewer calls, rounds and signatures while polls wait in line, and a faster verifier that was left out |
| [a-close-in-the-seventh-run](a-close-in-the-seventh-run.md) | the replicas' time in a close of 20,000, by cause, and questions about late voters that fed themselves |
| [version-1-performance](version-1-performance.md) | version 1's figures on one machine, its ledger's benchmarks and its soaks |
| [version-2-proof-costs](version-2-proof-costs.md) | what each of version 2's proofs cost, with and without vector instructions |
| [version-1-many-machines](version-1-many-machines.md) | its figures on up to 69 machines |

| Testing | |
|---|---|
| [simulation](simulation.md) | the whole network under one seed: what it found, its limits on time, and releasing early |
| [simulating-the-fixes](simulating-the-fixes.md) | for each serious bug of version 2, whether the simulation has its fix and draws its fault |
| [limits-on-real-nodes](limits-on-real-nodes.md) | which of the stand-ins' limits and liars whole nodes now have, and which they miss |
| [lab-crowds](lab-crowds.md) | voters with connections of their own, what the lab then saw, and how a crowd is measured |
| [recording-3-1](recording-3-1.md) | what version 3.1 left on disk, and a rolling upgrade from it |
| [lab-checker](lab-checker.md) | a checker that sees only a history |
| [lab-faults-and-load](lab-faults-and-load.md) | faults without root, and load that does not spoil the figures |
| [adversary](adversary.md) | attacking the system from the lab |
| [lying-replica](lying-replica.md) | a replica that lies, from the lab, and what got through |
| [unseen-workloads](unseen-workloads.md) | workloads that nobody had tuned for, and what still fails |
| [speed-after-sealing](speed-after-sealing.md) | what sealing and cosigning cost, what was won back, and what stands in the way of the rest |
| [small-machines](small-machines.md) | how many cores `disks` needs, and what fed its collapse on fewer |
| [clearing-the-ground](clearing-the-ground.md) | the splits of version 4: the largest types and the lines of source, before and after |
| [ci](ci.md) | running the tests side by side |
| [real-nodes-on-simulated-time](real-nodes-on-simulated-time.md) | whole polls in one process, recordings of earlier versions, and the quick tests |
| [changed-tests](changed-tests.md) | fault tests that were changed, and whether they are as strict |
| [last-check](last-check.md) | the promises, checked after the last fixes; 35 of 40 runs passed, and no answer was wrong |
| [newcomer](newcomer.md) | six tasks in the console with only the README, and what got in the way |
| [check-of-version-2](check-of-version-2.md) | version 2's changed tests, promises and workloads, checked by somebody who wrote none of it |
| [outside-check-1](outside-check-1.md) | the first outside check of the fixes of version 2.1: every run, and each promise |
| [outside-check-2](outside-check-2.md) | the second outside check |
| [outside-check-3](outside-check-3.md) | the third, with upgrades, rival settings, two consoles and liars that use their keys |
| [outside-check-4](outside-check-4.md) | the fourth, with what the checker had left out |
| [outside-check-5](outside-check-5.md) | the fifth, with slow links and disks, long windows, and power cuts that take names |
| [outside-check-6](outside-check-6.md) | the sixth, of the final build |
| [outside-check-7](outside-check-7.md) | the seventh: the first of edition 3, and a review of the checkers' changes |
| [outside-check-8](outside-check-8.md) | the eighth: version 3 alone, the upgrade from 2.1, and a reset with loss |
| [outside-check-9](outside-check-9.md) | the ninth: handovers, meetings and dropped history |
| [outside-check-10](outside-check-10.md) | the tenth: version 3.1, with its trials and small workloads |
| [outside-check-11](outside-check-11.md) | the eleventh: version 4, with total outages, handovers and the upgrade from 3.1 |
| [outside-check-12](outside-check-12.md) | the twelfth: edition 5, with faults aimed at the boxes that carry dealings and shares |
| [outside-check-13](outside-check-13.md) | the thirteenth, with a review of the work on 20,000 polls: three bugs |
| [outside-check-14](outside-check-14.md) | the fourteenth, on version 4, with elections, proxies and the upgrade from 3.1 |
| [final-checks-3-1](final-checks-3-1.md) | every check of version 3.1's last build, and each alarm |
| [workloads-of-version-4](workloads-of-version-4.md) | the workloads, trials, upgrades and schedules on version 4: two bugs mended, and two limits missed |
| [regressions-of-version-4](regressions-of-version-4.md) | the scripts for version 3.0's bugs, on version 4 in both editions, and the steps that seven need |
| [final-checks-4](final-checks-4.md) | version 4's last build against old data, old scripts and like inputs, and the two regressions that they found |
| [last-checks-of-version-3](last-checks-of-version-3.md) | every workload and trial, the soak, 200,000 more schedules, and the tenth outside check |
| [outside-check-allowances](outside-check-allowances.md) | all that the outside check allows, and what each of its runs does |
| [promise-sources](promise-sources.md) | where each listed promise comes from, and how it is checked |
| [last-runs](last-runs.md) | the runs of the last session: the rushes against version 2.0, the siege, the workloads, the soak and the simulation |
| [lab-runs-of-version-2-1](lab-runs-of-version-2-1.md) | the new attacks against both versions, and every run of the siege, the workloads and the trials |
| [casting-with-stubs](casting-with-stubs.md) | where a voter sends a ballot and its stub from edition 3 on, and what that costs |
| [one-number-for-good](one-number-for-good.md) | replacing a link by its generation, and what a stale console may do |
| [cryptography-review-3](cryptography-review-3.md) | a review of version 3's cryptography as built: what broke, what held, and what nobody checked |
| [old-ballots](old-ballots.md) | handing version 2's pieces in to the boxes, and auditing carried polls |
| [old-path-tests-operator](old-path-tests-operator.md) | the operator's deleted tests, and the test of each harm now |
| [lab-in-edition-3](lab-in-edition-3.md) | each change to the checker for boxes, and the first runs under faults |
| [ballot-path-review](ballot-path-review.md) | a review of the ballot's path and the seal as built: what broke, what held, and what was not checked |
| [module-edition-3](module-edition-3.md) | one JavaScript prover for two versions, and how the page tells a replaced link |
| [boxes-first-timings](boxes-first-timings.md) | edition 3 timed against version 2.1, run by run, and what got worse |
| [old-path-tests-simulation](old-path-tests-simulation.md) | what became of the simulation's tests of the old ballot path |
| [old-path-tests-gateway](old-path-tests-gateway.md) | the gateway's deleted tests, and the test of each harm now |
| [old-path-tests-clients](old-path-tests-clients.md) | what became of the clients' tests of the old ballot path |
| [eras-review](eras-review.md) | what a review of eras, resets and handovers found |
| [nodes-review](nodes-review.md) | a review of the fences, the seal and dropped history: what broke, what held, and what was not read |
| [review-of-the-last-changes](review-of-the-last-changes.md) | the same for the last changes to the nodes |
| [following-eras](following-eras.md) | how nodes, clients and audits move to a later era |
| [bugs](bugs.md) | a line for each bug that testing found |
| [bugs/](bugs/README.md) | a file for each bug of version 2, and the reviews of their fixes |
| [old-path-tests-adversary](old-path-tests-adversary.md) | each attack on members' batches, and the one on boxes that took its place |
| [review-of-crowds](review-of-crowds.md) | attempts to lose a timely voter, and what catching up before a close costs |
| [voters-wait-at-two](voters-wait-at-two.md) | one timer for trying more gateways, and what keeping the promise costs at a close |
| [pace-of-pauses](pace-of-pauses.md) | how a gateway judges the speed at which its crowd can come back |
| [overload-costs-time](overload-costs-time.md) | pauses in place of held stubs, and dating bytes before they are parsed |
| [what-a-replica-pays-for](what-a-replica-pays-for.md) | rounds, wakings and open polls in a replica, and what each change gained |
| [cheaper-ballot-path](cheaper-ballot-path.md) | rounds of stores, cheaper stubs, and what a ballot still costs |
| [proofs-at-the-boxes](proofs-at-the-boxes.md) | why a gateway checks a proof only after a store has failed |
| [what-a-surge-costs](what-a-surge-costs.md) | small gains at the boxes, nine trials that gained nothing, and why first stubs bound a surge |
| [the-two-designs](the-two-designs.md) | the boxes against version 2.1 with the old path deleted, and each workload's verdict |
| [old-path-tests-ledger](old-path-tests-ledger.md) | the tests of batches, holds and the old voter, and what guards against each harm now |
| [elections-in-the-browser](elections-in-the-browser.md) | counting and opening rankings in JavaScript, and the widest ballot's time |
| [dropping-history](dropping-history.md) | the horizon, and how a reader knows that only bundles are missing |
| [mail-for-providers](mail-for-providers.md) | OAuth, throttling, greylisting and a daily budget |
| [sign-in](sign-in.md) | who is a member, and why the site keeps no session |
| [a-team](a-team.md) | roles, the one road for links, a log that a restore cannot shorten, two editors, and attendance |
| [callbacks](callbacks.md) | a signed call at a poll's end, with the ledger as its queue |
| [a-polls-life](a-polls-life.md) | moving a close once, and a meeting's result within five seconds |
| [changing-a-roll](changing-a-roll.md) | changes of many writes, a lost register, and who a poll's voters were |
| [one-core-for-rolls](one-core-for-rolls.md) | one planner for both kinds of roll, one owner of the SQL, and one way to pay |
| [member-numbers](member-numbers.md) | who is who on a real roll, and what spreadsheets do to numbers |
| [proxies](proxies.md) | a proxy as a replaced link, and how it ends |
| [a-homeowners-meeting](a-homeowners-meeting.md) | a trial of roles, proxies and attendance by somebody who built none of them |
| [translations-and-pictures](translations-and-pictures.md) | translating by text and not by position, and shrinking photographs |
| [standing-rolls](standing-rolls.md) | a roll in the organiser's store, stale copies, and ten million members |
| [election-of-contests](election-of-contests.md) | launching many polls once, finding them again, one ballot for a member, and moves between constituencies |
| [elections-in-the-console](elections-in-the-console.md) | an election as one row, paying once after a restore, the certificate, forecasts of withheld groups, and a lock in JavaScript |
| [paper](paper.md) | striking off only after the close, a request that says it takes paper, and what paper does to quorums, minimums and weights |
| [trial-of-an-election](trial-of-an-election.md) | an election run from the guide by a stranger, by command and on the page, under faults |
| [trial-of-the-unions-election](trial-of-the-unions-election.md) | 12,000 members from import to certificate in the console, under faults; weights, proxies and the lock in JavaScript |
| [trial-of-paper-and-proxies](trial-of-paper-and-proxies.md) | elections with paper and meetings with proxies, by command and by a team, under faults; the rule for a proxy's end |
| [a-meetings-pages](a-meetings-pages.md) | how 500 open pages learn of a motion, and which poll a link means |
| [one-ballot-of-contests](one-ballot-of-contests.md) | how a link finds its contests, why each keeps its own booth, and what three cost beside one |
| [changing-a-vote](changing-a-vote.md) | the change code, the parent ballot, and why a repeat undoes nothing |
| [locked-results](locked-results.md) | a release that comes after a record is final |
| [review-of-a-polls-life](review-of-a-polls-life.md) | second links, early votes and closing from far away |
| [a-box-that-cannot-write](a-box-that-cannot-write.md) | how a box on a full or read-only disk still gives ballots and totals |
| [suspects-on-disks](suspects-on-disks.md) | what was suspected of boxes and members, and what came of each |
| [stating-not-guessing](stating-not-guessing.md) | why a motion's sides, the decimal mark and prices in lists are stated, and no longer guessed |
| [seeded-elections](seeded-elections.md) | one model for the console, the commands and both libraries, and what it found |
| [a-line-of-polls](a-line-of-polls.md) | why 3,000 polls at one close all ran late, and how they now end one after another |
| [news-from-the-log](news-from-the-log.md) | how observers hear of results at no cost to a replica, who reads the log where, and why the last seals are late |
| [a-line-that-narrows](a-line-that-narrows.md) | how the line finds its width on too few processors, and keeps it through an election or beside a dead box |
| [a-line-far-apart](a-line-far-apart.md) | why the line stayed narrow at 80 ms, where a poll's time in it goes, and how spares take dead members' places |
| [the-final-figures](the-final-figures.md) | every run of one late build, beside 2.1 and in overload |
| [the-figures-of-version-4](the-figures-of-version-4.md) | every run beside 3.1 and version 1, one shard against two, and where the time goes |
| [the-figures-of-version-4-1](the-figures-of-version-4-1.md) | every run beside 4.0, each change's own gain, and why `rush` and `noon` still miss |
| [what-the-fixes-cost](what-the-fixes-cost.md) | the runs of `rush` and the overloads, in versions 3.0 and 3.1 |
| [a-newcomer-to-version-3](a-newcomer-to-version-3.md) | version 2's programs, an upgrade by hand, and which commands and pages got slower |
| [last-schedules-of-version-3](last-schedules-of-version-3.md) | 200,000 new schedules, and why 68 failed |
| [the-manual](the-manual.md) | what the manual lost to its limit, and each promise that is weaker than in 3.1 |
| [not-bugs](not-bugs.md) | which known issues no design could mend, and where each is stated now |
