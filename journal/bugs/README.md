# The bugs

One file for each: how it showed, what caused it, the fix and its cost, and the test that shows it.

## Open, in whole or in part

These are the [known issues](../../docs/known-issues.md), in its order.

- [A removed member's link could still change its vote](ended-link-changes-its-vote.md)
- [A member was turned away for their weight, and nothing warned](turned-away-with-no-warning.md)
- [A vote for a motion that ended unseen was counted in another](guess-missed-an-ended-motion.md)
- [A voter with a ticket who falls silent early leaves no warning](silent-ticket-holder.md)
- [A change from another device was lost unwarned](change-from-another-device.md)
- [Nodes that are short of processors fail polls whose ballots they acknowledged](overload-fails-polls.md)
- [With most of the stake dead, no poll is sold for three days](dead-stake-stops-new-polls.md)
- [A true refusal was once called unproved beside a dead gateway](true-refusal-called-unproved.md)
- [A backlog near a close starves its own ballots](backlog-near-a-close.md)
- [A crowd of changes from new devices collapsed](changes-from-new-devices-collapse.md)
- [One poll's opening rush shut out others' voters, with no warning](opening-rush-left-no-warning.md)
- [Gateways that lag get more requests, and so lag more](lag-feeds-itself.md)
- [A link that was full of members' pictures lost voters, and the result was clean](full-link-lost-voters.md)
- [Confirmations at a far gateway kept voters from opening their polls, with no warning](confirmations-kept-voters-from-opening.md)
- [Replicas that restart together can take over 2 s to serve, and voters in line are lost](slow-restart-loses-voters.md)
- [Shares were put off in a rush that was no overload](shares-put-off-without-an-overload.md)
- [Dealings were given up while they crossed a thin link](dealings-on-thin-links.md)
- [Full disks and dead boxes hid results and receipts](results-and-receipts-could-not-be-read.md)
- [An election takes the key window of a late draw](election-after-a-late-draw.md)
- [A lying box beside a dead one has live members named](lying-box-shows-false-service.md)
- [Four waits at gateways and boxes](waits-at-gateways-and-boxes.md)
- [The timer kept an early voter from gateways that 3.1 reached](timer-kept-voters-from-gateways.md)
- [A member that starts beside a silent replica gives no share for 5 s](member-starts-beside-a-silent-replica.md)
- [Two parties that were replaced in turn left a poll that could not be counted](replaced-parties-fail-an-open-poll.md)
- [What liars can still do, and other leads that now have tests](what-liars-can-still-do.md)
- [Settings that an open wide poll forbids are reported as unsettled](refused-settings-called-unsettled.md)
- [A gateway that is partly cut off or slow has a sound one named](faulty-gateway-has-a-sound-one-named.md)
- [One poll's crowd holds other polls' seals](crowd-holds-other-seals.md)
- [Each short motion waits for a gateway that is long dead](motion-waits-for-a-long-dead-gateway.md)
- [One stranger's calls for missing blobs make every download wait](missing-blobs-fill-the-download-lane.md)
- [A replica waited 3 s at its gate for a peer that had just failed](gate-waits-for-a-failed-peer.md)
- [With two of seven parties lost, neither can be replaced](two-lost-parties-cannot-be-replaced.md)
- [The tally takes three or four round trips more than in version 2](tally-waits-for-the-boxes.md)
- [Two limits on a receipt are missed by up to a fifth of a second](receipts-past-their-limits.md)
- [Whole nodes miss three limits on time](whole-nodes-miss-three-limits.md)
- [Seals come late amid replicas' faults](seals-late-amid-replicas-faults.md)
- [Old disks open without confirmed writes if no witness is up](old-disks-with-no-witness.md)
- [A gateway took its own cut for the keepers' silence, and the reverse](gateways-cut-and-silent-keepers.md)
- [A gateway that has not heard of its drop gives tickets](dropped-gateway-gives-tickets.md)
- [A kill just after a payment's report made the same command pay again](paid-twice-after-the-report.md)
- [A voter on a full link was given up in the middle of an upload](voter-on-a-full-link.md)
- [A member whose keys folder is read-only gives no share](read-only-keys-give-no-share.md)
- [Faults across a close lose voters, or leave no warning](faults-across-a-close.md)
- [A voter whose ticket is slow to come can be lost with its gateway](slow-ticket.md)
- [A replica that restarts while another is down may wait for it](restart-while-another-is-down.md)
- [A dead gateway keeps the ledger closed for a minute beside an empty disk](dead-gateway-keeps-the-ledger-closed.md)
- [A handover held receipts up for over 2 s (open for far keepers)](handover-paused-too-long.md)
- [A second fault stops the ledger while a replica applies its backlog](second-fault-in-a-backlog.md)
- [A liar and a replica that is down keep a restarted gateway from learning the time](liar-hides-the-time.md)
- [A lone replica that outlives every gateway and member blames nobody](lone-replica-outlives-everybody.md)
- [The ledger's own delay can excuse members who really were absent](dead-committee-is-excused.md)
- [A member could vote in two constituencies through a library](one-gateway-let-a-voter-move.md)
- [Replacing a holder's link shows whose proxies they hold](log-shows-a-holder.md)
- [After a restart, one leaver who has voted stops every move](restarted-program-moves-nobody.md)
- [Paper saves no contest with too few online ballots, and no page names its winner](paper-is-outside-the-network.md)

## Mended since, now a stated limit, or only in earlier versions

- [A voter's only gateway can hide their poll](liar-hides-a-voters-poll.md)
- [A contest's size never falls](contest-size-never-falls.md)
- [A restarted gateway asked the ledger about every voter](restart-slows-open-polls.md)
- [Five outputs that left out or spoilt what an organiser needs](outputs-that-lose-or-spoil.md)
- [The console lost what was typed or chosen](pages-lost-what-was-typed.md)
- [Pages, mail and the log misled about paper and meetings](pages-misled-on-paper-and-meetings.md)
- [Some pictures and a poll's file took gigabytes](decoders-under-a-cap.md)
- [A summary of members by address is taken for a second roll](summary-sheet-taken-for-a-roll.md)
- [A thin picture used up the console's memory](thin-picture-kills-the-console.md)
- [A draft with a conditional question and an error made the console panic](conditional-draft-panics.md)
- [Far keepers or slow disks cut a gateway to 70 ballots a second](far-keepers-shrink-the-window.md)
- [After an outage, voters sat out pauses that ended after the last moment](pauses-outlast-the-last-moment.md)
- [The console stayed on the turnout when the result came](result-stayed-behind-its-tab.md)
- [A leaver's paper was counted as their namesake's](paper-went-to-a-namesake.md)
- [A cancelled poll's retention broke a live election](cancelled-poll-broke-a-live-election.md)
- [A restored draft of an election was paid for again](restored-election-was-paid-again.md)
- [Paper went by another contest's close](paper-went-by-the-first-close.md)
- [Results and certificates went by an outdated paper count](outdated-return-was-certified.md)
- [Audits of paper passed vacant numbers, faulted an honest contest, and differed](audits-of-paper-were-too-lax-and-too-strict.md)
- [A certificate hid that the meeting had no quorum](certificate-hid-a-lack-of-quorum.md)
- [The weight cast was called the organiser's count](weight-cast-called-the-organisers-count.md)
- [The module opened a lock from dealings whose proofs it had not checked](module-opened-a-lock-from-unproved-dealings.md)
- [After a restore, paper went by the wrong members, or could not be added](restore-broke-the-history-for-paper.md)
- [A review of the fixes to elections, and of the module's check of dealings](review-of-elections.md)
- [A restore brought back an outdated return, and hid a lack of quorum](restore-undid-a-count-and-a-quorum.md)
- [A restore undid whatever nobody had thought to keep](restore-undid-decisions.md)
- [A restore gave roles that nobody meant to give](restore-gave-a-role.md)
- [A small backup could fill the disk](small-backup-filled-the-disk.md)
- [A restore certified a result that a reset had undone](restore-certified-an-undone-result.md)
- [Leads in the tools: rounded weights, a stale group, and a reset that was applied twice](leads-in-the-tools.md)
- [A roll that was made again took the first one's history](second-roll-took-the-firsts-history.md)
- [After a reset, a certificate named the archive of an undone result](certificate-named-an-undone-archive.md)
- [A rerun wrote the links of a roll that a reset had closed](rerun-wrote-a-closed-rolls-links.md)
- [A lost keys folder was written again with no warning](lost-keys-folder-mended-in-silence.md)
- [A snapshot that nobody declares is not counted as a lost disk](undeclared-snapshot.md)
- [Voters who came in a handover's pause got no ticket](handover-stops-tickets.md)
- [The ledger's fault can have a sound gateway called absent](sound-gateway-is-called-absent.md)
- [Ballots in line are lost to an outage that lasts until the close + G](outage-that-outlasts-the-seal.md)
- [A second answer was told that it was counted](second-answer-said-counted.md)
- [Ordinary input was refused or garbled](ordinary-input-refused-or-garbled.md)
- [Of two changes that waited out an outage, the earlier could replace the later](earlier-change-replaces-the-later.md)
- [Three changes that began just before a close were lost with no warning](late-commands-lost-unwarned.md)
- [A locked result was lost with the retention](locked-result-lost-with-the-retention.md)
- [With one replica lying and another out, a poll is late to fail](liar-and-absent-replica-delay-a-failure.md)
- [A lasting refusal had no proof](refusal-had-no-proof.md)
- [Replicas that restarted kept dead operators in the draw](restarts-kept-dead-operators.md)
- [Old data beside a true floor counted as a sound disk](old-data-beside-a-true-floor.md)
- [Two waits in the ledger's tests raced the machine](two-tests-raced-the-machine.md)
- [Sound replicas of a closed ledger logged several lines a second](closed-ledger-fills-the-log.md)
- [A change to a roll rewrote each of its open polls](roll-change-rewrote-polls.md)
- [The seal came while voters with tickets were on their way](seal-came-too-soon.md)
- [The seal left out true troubles, and named sound gateways](seal-forgot-its-troubles.md)
- [Separate jams blamed sound members, and an outage was called too few ballots](jams-did-not-add-up.md)
- [After a reset with loss, the console called new polls failed](draft-failed-by-an-earlier-reset.md)
- [The console deleted a locked result before its release](locked-result-deleted.md)
- [`roll update` kept a former member's name](update-kept-the-old-name.md)
- [A roll of over a million members could not be updated or remade](long-roll-could-not-be-updated.md)
- [A restored draft with an old merge could be paid twice](restored-merge-paid-twice.md)
- [Later files were read by outdated columns, or by none](later-files-missed-the-columns.md)
- [Turnout was wrong once anybody had left a standing roll](turnout-after-a-leaver.md)
- [The console served a result that a reset had failed](failed-poll-kept-its-result.md)
- [Voters were listed as absent when their votes could not be read](voters-listed-as-absent.md)
- [Invitations promised a secrecy that rankings lack](invitation-promised-secret-rankings.md)
- [One "Their vote may show" covered every later voter and motion](one-consent-covered-all.md)
- [One tab's correction landed on another tab's file](stale-tab-edited-another-file.md)
- [A new link went to an address that had been emptied](emptied-address-got-the-link.md)
- [`roll replace` replaced twice after a signal](replaced-twice-after-a-signal.md)
- [One person got two links that both counted](one-person-got-two-links.md)
- [One person in a first roll, under two spellings of a mailbox, got two votes](one-mailbox-voted-twice.md)
- [Two spellings of a mailbox, after the first roll](second-spelling-after-the-first-roll.md)
- [An update of a roll gave a second vote](update-gave-a-second-vote.md)
- [A member can have a second pass that no register or console sees](second-pass-that-no-register-sees.md)
- [One `--reference` paid for two polls](reference-pays-twice.md)
- [A release after the retention never reached the archive](late-release-never-reached-the-archive.md)
- [A console's backup left out the archives](backup-left-out-the-archives.md)
- [Sign-in gave a second number to an account that had voted](sign-in-missed-a-vote.md)
- [Who voted was not read after the retention, though the log had it](voters-unread-after-the-retention.md)
- [One dead gateway of two keeps a link from being ended](dead-gateway-blocks-a-removal.md)
- [One lying gateway sets the pace of turnout and reminders](short-pages-slow-reminders.md)
- [A backup or a restore could still lose the only archive](backup-still-loses-archives.md)
- [A list of those who voted was short after the retention](short-list-after-the-retention.md)
- [A console used only the gateways that it had joined with](console-kept-its-first-gateways.md)
- [Suspects in the organiser's tools](suspects-in-the-organisers-tools.md)
- [A lost register could not be remade](lost-register-was-never-remade.md)
- [A large `roll update` timed out, and blamed the network](large-update-blamed-the-network.md)
- [A refused `roll update` was half made](refused-update-was-half-made.md)
- [New weights left one member alone with the old one](new-weights-left-a-rare-one.md)
- [The page showed a ballot that a reset had lost as counted, and offered no second try](lost-ballot-shown-as-counted.md)
- [A leader whose link is jammed keeps the lead](jammed-leader-keeps-the-lead.md)
- [On a slow uplink, shares wait behind other polls' dealings](shares-behind-dealings.md)
- [A slow dealing is uploaded to every replica at once](slow-dealing-sent-to-all.md)
- [A proposal that version 2.0 writes takes `batch-capacity` away](version-2.0-drops-batch-capacity.md)
- [A network with no gateway sold polls in which nobody could vote](poll-with-no-gateway.md)
- [A gateway that restarts waits 2 s for a replica that is cut off](restarted-gateway-waits-for-a-cut-replica.md)
- [After an outage, a liar took every beat of a gateway](liar-takes-every-beat-after-an-outage.md)
- [A watch that had missed much could never resume through a gateway](long-catch-up-never-ends.md)
- [In edition 1, a race of two registers can leave a voter with no pass](registers-race-in-edition-1.md)
- [Version 2.0's audit faults a poll that was released with voters in line](version-2.0-faults-an-early-release.md)

## Gone with version 2's holds

- [A gateway that was cut off from the replicas named nobody, and lost its slow voters](cut-off-gateway-names-nobody.md)
- [A replica that restarts forgets which voters are missing](restart-forgets-named-voters.md)
- [A seal that waited for tickets names gateways that had released the poll](seal-lacks-releases.md)
- [With a gateway down, the seal of a poll with a long window was overdue](seal-overdue-for-tickets.md)
- [A gateway that kept restarting held the seal](flapping-gateway-holds-the-seal.md)

## Mended

- [A contest past its retention lost the others' voters, with no warning](outlived-contest-lost-voters.md)
- [Nearly full boxes never freed expired ballots](full-boxes-keep-expired-ballots.md)
- [New polls, a restart or a handover silenced an operator whose disk was slow](keyring-syncs-silence-an-operator.md)
- [Boxes that restarted in a large close dropped their line, and most polls failed](restarted-boxes-drop-their-line.md)
- [An operator that was starved of processors said that its disk hung](starved-operator-blames-its-disk.md)
- [An election's pictures ran into the rate for downloads, and timely members were late](pictures-ran-into-the-rate.md)
- [Behind a slow proxy everybody had room, and uploads kept stubs from their dates](room-for-all-behind-a-slow-proxy.md)
- [A voter whose clock was slow waited at hung gateways until the close had passed](slow-clock-waits-at-hung-gateways.md)
- [A gateway's date in the year 9999 stopped a voter from hurrying](far-date-stops-all-haste.md)
- [One stranger's calls for missing blobs make every download wait](missing-blobs-fill-the-download-lane.md)
- [A page's stubs waited in line behind its own look-ups](stubs-waited-behind-look-ups.md)
- [Two timely voters could be refused after the close with no warning](refused-after-the-close-unwarned.md)
- [Replicas that stop applying can have the members of a short window blamed](lag-blames-a-short-window.md)
- [Live members were named for lost dealings, or by a tie after a late draw](members-named-for-the-keepers-lack.md)
- [One flipped bit in a lone box failed a poll that had receipts](flipped-bit-in-a-lone-box.md)
- [A vote that was run again gave half of a ballot another change code](rerun-drew-another-change-code.md)
- [A large election's list of polls could not be decoded](dense-list-of-a-roll.md)
- [Each short motion waited for a gateway that is long dead](motion-waits-for-a-long-dead-gateway.md)
- [A member that started beside a silent replica gave no share for 5 s](member-starts-beside-a-silent-replica.md)
- [Beside a dead box, one whose syncs took over 3 s let no ballot through](slow-box-beside-a-dead-one.md)
- [Boxes whose disks hang on dealings were ready, and polls were sold on them](hung-boxes-are-ready-and-sold.md)
- [A voter needed the ledger before their first stub, and nothing warned](voter-needed-the-ledger-before-a-stub.md)
- [A holder's proxies waited for the receipt of their own vote](proxies-waited-for-a-receipt.md)
- [A cancelled contest stayed on the ballot](cancelled-contest-stayed-on-the-ballot.md)
- [No result could be read while two boxes of four were lost](result-needed-q-boxes.md)
- [A replica's start waited for a compaction that synced its tables one by one](start-waited-for-a-compaction.md)
- [One padded command could give replicas of 3.1 and of 4 different states](padded-command-parts-the-builds.md)
- [A stub that came while its connection waited was dated late](stub-dated-after-its-turn.md)
- [Readers were told that the others served, against a gateway's word](others-served-against-a-word.md)
- [A receipt that proved a fork was called a bad receipt](fork-called-a-bad-receipt.md)
- [doctor passed a ledger that knew that it had lost writes](doctor-passes-lost-writes.md)
- [Replacing a party went by its old gateway, address and stake](replacement-goes-by-old-facts.md)
- [An interrupted admit paid the newcomer twice, or could not be run again](admit-pays-twice.md)
- [A party's newcomer could not sign a change of settings](newcomer-cannot-sign-settings.md)
- [Slow disks were booked as an outage, and a slow replica refused its callers](slow-disks-booked-as-outage.md)
- [On slow disks, an early close cost more of a brief window than before](lenience-shortens-a-brief-window.md)
- [One slow disk voided election after election](one-slow-disk-voids-elections.md)
- [After a wait for room, a sync could confirm a lost write](sync-after-no-room.md)
- [A leaver's metrics gave no answer](leavers-metrics.md)
- [A replaced replica was ready while its box was empty](ready-with-an-empty-box.md)
- [A moved or restored replica was ready while its box was an old copy](ready-with-an-old-box.md)
- [A box that began from another keeper's folder was level without its ballots](seeded-box-is-level-too-soon.md)
- [A reset from a copy made before the upgrade never opened](reset-from-an-earlier-edition.md)
- [The first polls after an outage were refused](first-poll-after-an-outage.md)
- [One lost voter was told as two](one-lost-voter-told-as-two.md)
- [Proofs that no box had were blamed on the user's connection](lost-proofs-blamed-the-connection.md)
- [Three errors in the count of voters who were given up long ago](given-up-for-good.md)
- [A reset called nothing lost, beside a checkpoint that showed a loss](reset-ignored-a-conflicting-checkpoint.md)
- [A reset waited a minute for a gateway that was long gone](reset-waited-for-a-dropped-gateway.md)
- [A disk from before the upgrade waited for no gateway](old-disk-from-before-the-upgrade.md)
- [A gate applied a whole log in one batch](rehearsal-in-one-batch.md)
- [Pages said what was no longer so, or stood in a voter's way](pages-untruths-and-obstacles.md)
- [The same file gave each voter three picks, where it had given one](seats-changed-the-picks.md)
- [The console's errors of saving outlive their cause](save-errors-outlive-their-cause.md)
- [A meeting's screens and rules disagreed: set aside, the quorum, an extension](set-aside-quorum-and-extension.md)
- [Moving between a roll's polls left things behind](moving-between-a-rolls-polls.md)
- [One poll's opening rush shut out others' voters, with no warning](opening-rush-left-no-warning.md)
- [A crowd that outnumbered the connections stopped receipts](crowd-outnumbers-the-connections.md)
- [Large cookies shut a voter out](large-cookies.md)
- [A sign-in site that is cut off keeps a dropped gateway](cut-off-sign-in-keeps-a-gateway.md)
- [A shared phone voted as another member](shared-phone-voted-as-another.md)
- [A second device's last screen misled, and a double tap on Cast threw](second-device-and-double-cast.md)
- [A conditional question's result counted those who were never asked as blank](unasked-counted-as-blank.md)
- [A scale from "5 Excellent" to "1 Poor" gave a mean of 1 for Excellent](numbered-words-count-as-other-numbers.md)
- [A scale of 0 to 10 reported its mean one too high](scale-from-zero-counted-from-one.md)
- [A ballot dropped its conditions if its details failed to load once](ballot-drops-its-conditions.md)
- [A holder's open page never learnt of their proxies](open-page-never-learns-of-proxies.md)
- [A shared phone voted as another member, if their links named different gateways](shared-phone-and-two-gateways.md)
- [Older browsers, no storage, a slow clock and escaped links kept voters out](odd-browsers-and-links.md)
- [One mistyped weight had the others' thousands read as decimals](one-typo-divided-the-weights.md)
- [A kept decimal mark divided a later file's weights by a thousand](kept-mark-misread-a-later-file.md)
- [One owner's flats were called duplicates](flats-called-duplicates.md)
- [Commas beside a currency sign are misjudged](commas-beside-a-currency-sign.md)
- [A motion in the right order is refused if its "for" is a denial](right-motion-refused.md)
- [A motion whose sides were whole phrases was carried by its noes](motion-carried-by-its-noes.md)
- [Mail and sign-in providers differ from what our tests assumed](providers-differ-from-our-mocks.md)
- [The console stored a locked result in plain text](locked-result-in-plain-text.md)
- [The sign-in site gave links to gateways that were dropped](sign-in-led-to-dropped-gateways.md)
- [A restore forgot corrected addresses, and a motion's joiners](restore-forgot-former-addresses.md)
- [`roll add` gave a member a second link, unasked](roll-add-gave-a-second-link.md)
- [One consent to a rare weight let in every later one](one-consent-exposed-later-voters.md)
- [A handover to copied folders closes a serving ledger](copied-newcomers-close-the-ledger.md)
- [Four gaps in a gateway's new evidence](gaps-in-a-gateways-evidence.md)
- [Two late seals after an outage](late-seals-after-an-outage.md)
- [A lying replica keeps ballots in a lone gateway's queue, and others are lost](liar-fills-a-lone-gateways-queue.md)
- [A voter whom a liar strung along asked the log only once](log-was-asked-only-once.md)
- [A box with no index folder, on a disk that took none, gave nothing](index-in-memory-needed-a-folder.md)
- [A passing read error after a crash hid a box's ballots](read-error-hides-a-tail.md)
- [A passing read error made a member give up its sound keys](read-error-condemns-a-key.md)
- [A passing failure of `stat` made a box delete receipted ballots](failed-stat-deletes-a-segment.md)
- [A box went on lacking a sound ballot that had once failed a read](misread-ballot-stays-wanted.md)
- [A bad sector kept a box from reading again what lay beyond it](bad-sector-hides-what-follows.md)
- [A passing read error set version 2's ballots aside for good](read-error-shelves-old-ballots.md)
- [After a long read error a member did not read its sound keys for minutes](keys-wait-for-registration.md)
- [A read error while a replica made its index again cost it sound blobs](read-error-at-a-reindex.md)
- [A leaver with a full disk never said that it had handed over](full-leaver-never-hands-over.md)
- [The module took every pause for a broken answer](module-heard-no-pause.md)
- [A gateway that had slept took votes after the close](gateway-slept-through-a-close.md)
- [A poll's own gateway was called sound with a dead URL, and absent after an outage](own-gateway-misjudged.md)
- [A gateway exited after a pause longer than the retention](gateway-exits-below-the-horizon.md)
- [The default capacity sold more than had ever been served](default-capacity-oversold.md)
- [Large polls took nodes past their memory](large-polls-fill-memory.md)
- [A thin link was taken for dead boxes](slow-link-taken-for-dead.md)
- [A quick store overrated a thin link](quick-store-overrated-a-thin-link.md)
- [Relayed reads, blobs, hand-ins and beats were given up while they moved](fixed-waits-on-thin-links.md)
- [A voter needed the ledger before they could ask for a ticket](tickets-needed-the-ledger.md)
- [Voters with tickets were lost while a sound gateway stood idle](sound-gateway-never-tried.md)
- [Polls that the ledger sold outgrew the limits of other parts](admitted-polls-outgrow-limits.md)
- [One flipped bit had a box delete a file of sound ballots](header-bit-deletes-a-segment.md)
- [A box that came back damaged said that it was level](damaged-box-says-level.md)
- [A damaged proof kept a sound ciphertext from the total](damaged-proof-blocks-the-total.md)
- [A running box did not mend a lost folder](lost-folder-is-not-mended.md)
- [The disk's reserve kept a poll from its tally](reserve-blocks-the-total.md)
- [A nearly full box refused shares, and a poll failed](full-box-refused-shares.md)
- [A wait for a result outlasted the poll's failure](wait-outlasted-a-failed-poll.md)
- [One bit of padding cost a member its key](free-room-bit-costs-the-key.md)
- [A bar beside a restored machine lost confirmed ballots and money](bar-beside-a-restored-machine.md)
- [After a handover the offline copy did not start, or made a reset a loss](offline-copy-after-a-handover.md)
- [A floor that was brought to an offline copy was lowered](brought-floor-is-lowered.md)
- [Raising Q left earlier ballots on too few boxes](raised-q-leaves-ballots-short.md)
- [A closed shard's levelness was guessed from who answered](closed-shard-levelness.md)
- [Nodes did not find replicas that had moved](moved-replicas-are-not-found.md)
- [A plan with an old floor file said that it lost nothing](old-floor-file-says-no-loss.md)
- [A reset seated a box key that a handover had replaced](reset-seats-a-replaced-box.md)
- [A leaver staked its money again after a reset with loss](leaver-rejoins-after-a-loss.md)
- [`receipt check` confirmed a lost ballot, though it asked a gateway](gateway-confirms-a-lost-ballot.md)
- [A gate copied back the blobs that its replica had swept](gate-copies-expired-blobs.md)
- [A handover waited out two restarts, one after the other](handover-restarts-in-series.md)
- [Replicas grow faster than the soak allows](replicas-grow-in-the-soak.md)
- [A standing roll's withdrawn link was shown the questions](withdrawn-link-shown-the-questions.md)
- [Members on slow links lost voters in line when some of them failed](slow-members-and-faults.md)
- [Polls that stood still held another poll to a few places in a gateway's line](still-polls-shorten-a-line.md)
- [After a reset with loss, the passes of a lost poll counted in the next](lost-polls-passes-count-again.md)
- [A replica that had been replaced knew of no reset](replaced-replica-forgets-a-reset.md)
- [A watch that is open across a reset misses the end of the polls that the outage failed](watch-across-a-reset.md)
- [After a reset with loss, a liar can stop its peers with a checkpoint of the lost log](checkpoint-of-a-lost-log.md)
- [A gateway that releases falsely leaves the result unmarked](false-release-leaves-no-mark.md)
- [Starved replicas seal late when a gateway falls silent after the close](starved-replicas-seal-late.md)
- [A lone replica that was cut off sealed polls over their voters](lone-replica-seals-while-cut-off.md)
- [A replica that dropped beats, and a short outage, ended the runs of sound gateways](lost-detour-ends-a-run.md)
- [A late stub kept a revoked voter awaited until the close + G](late-stub-stops-the-questions.md)
- [One revocation or enlargement could get two final answers](registrars-write-answered-twice.md)
- [A lack of operators was blamed on the closing time](no-operators-blamed-on-the-close.md)
- [Behind a stock proxy, clients chose their addresses or counted as one](proxy-lets-clients-choose-addresses.md)
- [A network founded with the defaults could be forked by one keeper](unsafe-founding-defaults.md)
- [A poll was paid for with a roll that was misread](doubtful-rolls-were-paid-for.md)
- [A refusal named a file that did not exist](refusals-reworded-file-names.md)
- [Commands outran their timeout](retries-put-off-the-timeout.md)
- [A gateway that had been out of reach blamed live members](absent-gateway-blames-members.md)
- [A revocation or enlargement that took effect was refused when it was sent again](accepted-revocation-refused.md)
- [A gateway changed an answer that another of its calls was still reading](agreed-roll-raced.md)
- [A share could leave while its answer was not on the disk](answer-found-and-not-written.md)
- [A gateway kept answered ballots in memory for as long as their poll was quiet](answered-ballots-stay-in-memory.md)
- [A replica that knew its log was not the network's went on answering](astray-replica-answers.md)
- [Go's audit left out checks that the documents list](audit-left-out-checks.md)
- [An ended poll could not be audited through a gateway that reached fewer than Q replicas](audit-needed-q-replicas.md)
- [On a slow link an audit accused honest members](audit-on-a-slow-link.md)
- [One unreadable sector cost a member all its pieces of a poll, and was never mended](bad-sector-costs-a-file.md)
- [A bad sector hid the sound pieces that began just after it](bad-sector-hides-its-neighbours.md)
- [A ballot never got through a link that had slowed](ballot-never-through-a-slow-link.md)
- [A batch that was accepted long after its signer lost it was not repaired](batch-accepted-after-its-loss.md)
- [A gateway went on sending batches that no member would sign](batches-after-the-last-moment.md)
- [A flood of batches put off the erasure of an epoch key](batches-put-an-erasure-off.md)
- [A network sold more batches than its ledger could take](batches-sold-without-bound.md)
- [One replica's answer kept a poll shut after the liar had gone](cached-answer-keeps-a-poll-shut.md)
- [After a cut, calls waited for TCP's backoff, and voters in line were lost](calls-wait-for-tcp-backoff.md)
- [A gateway gave up a certificate on one replica's word](certificate-given-up-on-a-word.md)
- [One gateway could give the module a charge that no request can hold](charge-that-is-no-amount.md)
- [After an outage a batch could clash three times before it was counted](clashes-after-an-outage.md)
- [Commands exited with 0 when no mail had gone, or their result was not written](commands-exited-0-on-failure.md)
- [`transfer` and `poll create` paid again when they were run again](commands-paid-twice.md)
- [`export`, `devnet` and `genesis fetch` failed when they were run again, or with a gateway down](commands-that-could-not-be-run-again.md)
- [The console could replace an archive with a poorer one, or with another poll's](console-replaced-an-archive.md)
- [The console's report and archive never got a gateway's late count of its line](console-report-late-warning.md)
- [The console still rounded totals beyond 2^53](console-rounded-large-totals.md)
- [The account's key and the mail password were in a file that every user could read](console-secrets-readable.md)
- [A workbook of 1 KB took the console to 630 MiB](console-sends-a-whole-workbook.md)
- [One gateway could make the console run the gateway's own poll, or pay twice](console-took-a-gateways-poll.md)
- [The console took a weight of 2.000 for 2](console-took-thousands-for-decimals.md)
- [On a disk with no hard links, a power cut after a snapshot spoilt the database](copied-snapshot-is-not-synced.md)
- [A counted ballot was refused as `Gone`, and the page said that none was counted](counted-ballot-refused-as-gone.md)
- [A counted ballot was refused as over weight](counted-ballot-refused-as-over-weight.md)
- [Counted ballots that were sent again could put a false warning on a result](counted-ballots-turned-away.md)
- [A copy that had been counted could have a line given up](counted-copy-gives-a-line-up.md)
- [A crash just after a snapshot was installed deleted that snapshot](crash-after-install-deletes-snapshot.md)
- [A crash at a savepoint hid from a replica that its state was wrong](crash-forgets-a-draft.md)
- [`poll create`, run again, said that a poll was open which had ended](create-run-again-after-its-poll.md)
- [A daily limit left twenty voters out of every reminder](daily-limit-cost-twenty-voters.md)
- [A member went on signing with a key that its next start would give up](damaged-key-file-called-secure.md)
- [With twenty dead addresses in a roll, `poll invite` run again sent nothing](dead-addresses-stop-the-invitations.md)
- [A data folder that was lost under a running operator went unnoticed for half an hour](data-lost-while-running.md)
- [A leader that could not hear its peers stopped the ledger for up to about 3 s](deaf-leader-stops-the-ledger.md)
- [A replica that could not hear the surviving gateway sealed over its tickets](deaf-replica-seals-over-tickets.md)
- [Wordless polls stopped every watch, list and repair](dense-polls.md)
- [`doctor` found a clock right that it had compared with itself](doctor-passed-a-clock-on-its-own-word.md)
- [`doctor` told a new gateway to fund an operator](doctor-takes-a-gateway-for-an-operator.md)
- [Over real connections a slow download seemed to stand still, and eight starved one another](download-seemed-to-stand-still.md)
- [A network that was slow to make keys stopped making them altogether](draws-swamp-a-slow-network.md)
- [Any number of draws could take the same room](draws-take-the-same-room.md)
- [An audit through gateways that had been dropped could not get the ballots](dropped-gateway-has-no-ballots.md)
- [Duplicate undid corrected addresses and added voters](duplicate-undid-corrections.md)
- [A gateway that had just started judged a ballot's arrival by its own clock](early-arrival-by-own-clock.md)
- [An early arrival was judged by a slow answer, or told "in line" of a sealed poll](early-arrival-misjudged.md)
- [A gateway that restarted over a minute before the close lost its line with no warning](early-restart-and-no-warning.md)
- [A `poll create` that was edited and run again paid twice](edited-create-paid-twice.md)
- [`console backup` saved an empty console, and said nothing](empty-backup.md)
- [One replica could stop a repair with a list that never ends](endless-list-of-batches.md)
- [With a replica of version 2.0, no voter could be added, and each try spoilt the roll](enlargement-with-no-leaf.md)
- [One replica kept members' old epoch keys on their disks](epoch-keys-kept-by-one-replica.md)
- [A file of passes could not make the register again if a name began with `+`](escaped-passes-were-no-roll.md)
- [Four more calls cost a replica work that nobody paid for](every-procedure.md)
- [Every read of an open poll with its proof went to every replica](every-read-asked-every-replica.md)
- [One write was refused as `Expired`, and later as `TooLate`](expired-and-then-too-late.md)
- [One failed read gave up the only sound database](failed-read-gives-up-database.md)
- [One failed read lost a lone replica's blob](failed-read-loses-blob.md)
- [Reads that failed for a whole start still cost the only sound copy](failed-reads-cost-the-snapshot.md)
- [Honest gateways passed on one replica's false answers](false-answers-relayed.md)
- [One gateway of two was believed about a balance](false-balance.md)
- [The balance of a busy account could not be read](busy-balance-unavailable.md)
- [A liar's false start of a snapshot cost an honest peer its turn](false-part-blames-a-peer.md)
- [One gateway's quote emptied the organiser's account](false-quote.md)
- [Through an honest gateway, one replica could still give a verifier a false total, or keep a result back](false-total-relayed.md)
- [A fast clock dropped all invitations, for good](fast-clock-dropped-mail.md)
- [A replica that could open few files hung up on its peers, and did not say why](few-files-cut-peers-off.md)
- [A gateway could plant a finding in an export](finding-planted-in-an-export.md)
- [`ReplicaFaulty` missed the first of five kinds of fault](first-fault-raises-no-alert.md)
- [One flipped bit lowered the floor, without a word](flipped-bit-lowers-floor.md)
- [After a restart, the floor could forget the entry that a signed refusal rests on](floor-entry-falls.md)
- [A plan trusted the floor of a replica that had run on, and said that nothing was lost](floor-of-a-replica-that-ran-on.md)
- [A name could put a formula in an export, and a long one spoil a message](formula-after-a-semicolon.md)
- [A founding could not be started again as the runbook said](founding-cannot-start-again.md)
- [A kill in `found join` could leave a copy of the seed that the founding erases](founding-seed-left-behind.md)
- [Full batches from several gateways never passed one slow link](full-batches-share-a-link.md)
- [With a full disk one voter was mailed again and again, and nothing was shown](full-disk-repeats-a-message.md)
- [A voter who came in time to a full line was told `TooLate`](full-line-called-late.md)
- [A gateway closed polls by its own wrong clock, for good](gateway-closes-by-its-own-clock.md)
- [A gateway died with its line, and the result gave no warning](gateway-failed-and-no-warning.md)
- [A gateway with two names was its own witness](gateway-is-its-own-witness.md)
- [One gateway's failure at the close lost the voters in its line](gateway-lost-its-line.md)
- [The settings could move a gateway to an address at which it takes no members](gateway-moved-under-its-key.md)
- [After a reset with loss, gateways showed voters a lost poll](gateway-shows-a-lost-poll.md)
- [Go's `Vote`, called again after its deadline, said AlreadyVoted](go-vote-lost-its-ballot.md)
- [One flipped bit made a replica run on half a state](half-a-state.md)
- [A half-made epoch key kept an operator from leaving or rejoining](half-made-key-keeps-a-leaver.md)
- [One replica could end a leaver's hand-over](hand-over-ended-by-one-replica.md)
- [A handshake waited 30 s for a machine that had gone](handshake-waits-for-a-dead-machine.md)
- [Anybody could skip the queue of handshakes](handshakes-of-false-peers.md)
- [Some harsh schedules failed through the checker](harsh-seeds-fail-in-the-checker.md)
- [The headline named an option that nobody had picked](headline-named-nobodys-option.md)
- [A liar or a stranger could steer a gateway's heartbeats away from the replicas](heartbeats-sent-to-a-false-address.md)
- [One replica chose a leaver's heirs](heirs-chosen-by-one-replica.md)
- [A draw that the ledger had held back blamed the members](held-draw-blames-members.md)
- [One replica kept an epoch key on the disk by hiding a poll](hidden-poll-keeps-an-epoch-key.md)
- [The second verifier refused two honest archives](honest-archives-refused.md)
- [While one replica's blobs hung, no other could restart](hung-blobs-keep-a-peer-out.md)
- [An operator's hung disk showed nowhere, and `doctor` hung with it](hung-disk-shows-nowhere.md)
- [One replica's hung disk stopped the ledger, or failed polls, while doctor said ok](hung-disk-stops-the-ledger.md)
- [A leader whose disk hung held batches for 5 s, and ballots in line were lost](hung-leader-holds-batches.md)
- [A replica whose disk had just hung held dealings and shares for 5 s](hung-leader-holds-shares.md)
- [A replica whose log had just hung held an organiser's write for 5 s](hung-log-holds-writes.md)
- [A replica whose disk had just hung kept a new poll shut for 5 s](hung-replica-keeps-a-poll-shut.md)
- [One flipped bit in a key file gave a node another identity](identity-has-no-checksum.md)
- [The console dropped the first voter of a list that had no headings](import-dropped-the-first-voter.md)
- [A paused gateway said "in line" after the seal](in-line-after-the-seal.md)
- [A test of insisting on a suspect failed now and then](insist-test-raced-with-a-probe.md)
- [A `poll create` that was interrupted while it waited for the key paid twice](interrupted-create-paid-twice.md)
- [`poll invite` exited with 1 on a poll that had closed](invite-on-a-closed-poll.md)
- [A `poll issue` that was cut short could leave a voter, or a paid poll, with no pass](issue-cut-short.md)
- [`poll issue` gave a member a second pass if it did not find the register](issue-without-the-register.md)
- [A rush that the ledger could not drain blamed the members](jam-blames-members.md)
- [The JavaScript, and the gateway, still cut a download after a fixed time](javascript-on-a-slow-link.md)
- [For a mistyped folder, `found join` told every keeper to empty their keys](join-says-start-again.md)
- [Junk tickets took a voter's two places, and a gateway's processors](junk-tickets.md)
- [A keeper that rejoined under the first edition left without handing over](keeper-forgotten-by-edition-1.md)
- [Keepers that left, rejoined and left again took the ballots with them](keepers-that-rejoin.md)
- [One failed sync stopped all of an epoch key's shares](key-ended-by-a-failed-sync.md)
- [After a full disk an operator never renewed its key again](key-not-renewed-after-a-full-disk.md)
- [A key that came back was destroyed, though a poll needed it](key-that-comes-back.md)
- [A poll with next to no key window was taken, and blamed live members](key-window-of-100-ms.md)
- [A key from a pipe, or in a folder that cannot be written, could no longer pay](key-with-no-folder.md)
- [A wrong data folder let a second process at a running replica's floor](keys-folder-is-not-locked.md)
- [Knocks that waited kept voters from the voting page](knocks-crowd-out-the-page.md)
- [The lab rolled replicas back late, so `mixed-5-of-7` had no valid run](lab-rolls-back-late.md)
- [A signer that lagged stopped all checkpoints, while deadlines ran](lagging-signer.md)
- [The loser of a race for a poll's last spare number has no link](last-spare-number.md)
- [A replica's late answer could pass a probe, and draw a watch away](late-answer-passed-a-probe.md)
- [A ballot that was late at several gateways was uploaded again to all of them](late-ballot-uploaded-everywhere.md)
- [Late ballots crowded those in line out of every look-up](late-ballots-crowd-look-ups.md)
- [A latecomer got nine votes in a poll of one member, one vote](latecomer-weighed-in-an-equal-poll.md)
- [With one of two gateways down, the console launched nothing](launch-with-one-gateway-down.md)
- [A leaver that could not pay for its hand-over did not say so](leaver-cannot-pay.md)
- [An operator that had left rejoined at the next boot](leaver-rejoins-at-boot.md)
- [After a loss that undid a rejoin, a leaver staked again](undone-rejoin-stakes-again.md)
- [A member kept a failed poll's secret after the ledger's time leapt](secret-kept-after-a-leap.md)
- [An operator that left while it was off registered again at its next start](leaver-that-was-off-rejoins.md)
- [A leaver waited for seats that nobody could fill](leaver-waits-for-dead-seats.md)
- [A liar could still have a live operator marked away](liar-has-two-heartbeats-running.md)
- [A liar that kept a gateway's watch could hide a new poll](liar-hides-a-poll.md)
- [One replica could hide new settings from a gateway](liar-hides-settings-from-a-gateway.md)
- [One gateway of two could keep a voter from ever learning that their ballot was not counted](liar-never-gives-a-verdict.md)
- [One lying replica could put a repair or a hand-over off for half an hour](liar-puts-a-repair-off.md)
- [A liar could make an honest replica wait half an hour for a new snapshot](liar-spaces-out-savepoints.md)
- [Where one replica can fork, it could make gateways and operators exit without a fork](liar-stops-a-gateway.md)
- [A liar's address stopped the network, through the bar and the reset](liars-address-stops-the-network.md)
- [One gateway of two could keep a console from launching any poll](liars-charge-blocked-a-launch.md)
- [A voter was given a liar's reason, though the other gateway's could be proved](liars-reason-given-to-a-voter.md)
- [A liar's reason stood when the true one was not proved](liars-reason-when-none-is-proved.md)
- [A liar's refusal beat an honest download of over two minutes](link-misjudged-for-a-liar.md)
- [One peer that could not list its blobs kept a replica at the gate, if disks were slow](list-fails-before-the-poll.md)
- [One wrong bit in `log-head` kept an operator from starting](log-head-taken-for-a-later-version.md)
- [A member that had left a hung replica went back to it for a proof](log-proved-by-a-hung-replica.md)
- [To the second verifier, its only gateway's false slices made an honest poll faulty](lone-gateway-framed-a-member.md)
- [A lone replica that was cut off blamed every member](lone-replica-blames-everybody.md)
- [A lone replica that was cut off sealed a poll on every line](lone-replica-sealed-on-every-line.md)
- [A member that had been lied to kept its seat for minutes](long-faults.md)
- [After a long outage the ledger never got its quorum back](long-outage-never-ends.md)
- [A replica that replayed a long log said that its disk hung](long-replay-taken-for-a-hung-disk.md)
- [A poll whose members had lost their keys was shown as safe](lost-keys-not-shown.md)
- [A console that ran across a reset with loss did not finish a launch](console-across-a-reset.md)
- [After a reset had lost ballots, the console and `poll voters` were wrong about who had voted](lost-ballots-stayed-marked.md)
- [A voter who found the line full was told that the network had been down](not-counted-blamed-an-outage.md)
- [A gateway's late count took the proofs from the console's saved result](late-count-unproved-a-result.md)
- [One replaced link made version 2.0's audit call an honest poll faulty](old-audit-faulted-a-replacement.md)
- [After a restore, launching an edited draft gave the earlier poll without a word](restored-draft-took-a-poll-silently.md)
- [A restore kept new links, and dropped their invitations](restore-dropped-invitations.md)
- [A workbook's date was taken for a weight](date-taken-for-a-weight.md)
- [The console launched an older draft than the editor showed](unsaved-draft-was-launched.md)
- [A voter of a cancelled poll was told that the network had failed to count them](cancelled-poll-blamed-the-network.md)
- [After the retention, the Go client could never settle a revocation that was made](revocation-unsettled-after-the-retention.md)
- [A lost poll's receipt was taken for the next poll's, or replaced by it](lost-polls-receipt-taken-for-the-next.md)
- [Behind 256 held polls, a lost release was never sent again](lost-release-never-sent-again.md)
- [A leader that lost its snapshot never got another](lost-snapshot-never-replaced.md)
- [A transfer or request that was made was refused as Expired](made-and-called-expired.md)
- [Settings that had been made were refused for good, once later ones were in force](made-settings-refused.md)
- [`poll invite` went by an earlier register of the same name](mail-went-by-an-earlier-register.md)
- [A voter with a mark who found its own poll's line full was not waited for](marked-voter-not-waited-for.md)
- [After a power cut, members came back seconds after the ledger, and ballots in line were lost](members-slow-after-a-power-cut.md)
- [Members that sank every poll were never set aside](members-that-sink-polls.md)
- [Mending a key file on a failing disk destroyed a sound key](mending-destroys-a-key.md)
- [Voters under a workbook's merged cell lost their group](merged-group-cell.md)
- [A message that was put off by a fast clock waited for as long as that was off](message-waits-out-a-fast-clock.md)
- [A gateway could cut the last milestones out of a failed poll](milestones-cut-out.md)
- [A poll that needed more ballots than it had voters was paid for](minimum-above-the-roll.md)
- [One misread of a sound file destroyed a confirmed piece, or condemned a key](misread-destroys-a-piece.md)
- [A note that was never logged made every read of its poll ask every replica](missing-note-held-reads-up.md)
- [`vote` took `none` for a step called None](none-as-a-label.md)
- [An operator stayed with gateways that hung, so its pieces could not be read](operator-stays-with-hung-gateways.md)
- [Operators were left behind for good when all the replicas moved](operators-left-behind-by-a-move.md)
- [A poll with lost ballots kept its other pieces past its retention](pieces-outlive-their-retention.md)
- [The module took one gateway under two names for two witnesses](module-counted-one-gateway-twice.md)
- [Gateways offered the ledger more batches than it could take](more-batches-than-the-ledger-takes.md)
- [A liar could have a replica with a new disk sign for a write that it had refused](new-disk-undoes-a-refusal.md)
- [Operators that joined together each called every replica three times](newcomers-call-every-replica.md)
- [A transfer that was refused to a new account was made later](newcomers-refused-transfer.md)
- [A disk with no hard links took no key, backup or passes](no-hard-links.md)
- [The alert for no quorum lapsed after a week with no replica](no-quorum-alert-lapses.md)
- [The alert for no quorum did not fire when every replica was down](no-quorum-alert-silent.md)
- [An overload left no time for the tallies of polls that it held open](no-time-kept-for-tallies.md)
- [Rebuilds that waited for one hung member held up the repair of other polls](rebuilds-wait-for-a-hung-member.md)
- [`poll remind`, run again, still reminded voters twice](reminder-repeated-after-three-tries.md)
- [At a crowded replica, each call of a share waited behind those of every other poll](shares-wait-behind-every-poll.md)
- [A request's nonce that was used again could make replicas disagree](nonce-stored-and-deleted.md)
- [A lying replica can keep a gateway's note back](note-kept-back.md)
- [The count of voters left in line was lost on its way to results and audits](notes-lost-on-the-way.md)
- [One gateway's `null` stopped every web voter of a poll](null-stopped-every-voter.md)
- [One gateway could cut the audit of the log short](old-checkpoint-cut-the-logs-audit.md)
- [A payment was made after Q replicas had signed that it never would be](old-disks-undo-a-refusal.md)
- [A floor file from an earlier reset made a plan say that nothing was lost](old-floor-file-hides-a-loss.md)
- [One replica can show an old record to a caller that names no stage](old-record-with-no-stage.md)
- [An old register of a poll that began with no voters gave out a pass again](old-register-with-no-roll.md)
- [Old settings made a gateway the only witness](old-settings-dropped-the-witness.md)
- [One gateway could pass old settings off as the latest](old-settings-shown-as-the-latest.md)
- [An old tab cast its change over a later vote, and a lost change was not told](old-tab-recasts-an-earlier-change.md)
- [A gateway passed off an older poll as the one just requested](older-poll-passed-off.md)
- [One broken connection let a liar's refusal beat an honest download](one-broken-download-let-a-liar-win.md)
- [One gateway chose the next voter number](one-gateway-chose-voter-numbers.md)
- [With one of two gateways down, the organiser was told to check their connection](one-gateway-down-blamed-on-the-user.md)
- [With one of two gateways down, nobody could create a poll](one-gateway-down-stopped-every-poll.md)
- [One gateway could keep the console's page from adding a voter](one-gateway-hid-add-a-voter.md)
- [One header from a stranger stalled all that a gateway relays](one-header-stalls-the-relay.md)
- [One message held up all the mail](one-message-held-up-all.md)
- [One replica could still be both witnesses of a roll, and of a quick audit's slices](one-replica-hid-a-roll.md)
- [One replica could make up an overload, and so have shares put off](one-replica-made-up-an-overload.md)
- [One replica's word could hold a gateway to six batches at a time](one-replica-said-swamped.md)
- [A gateway passed on one replica's word that a write was made](one-replicas-outcome.md)
- [Gateways passed on one replica's refusal, so two gateways could be one liar](one-replicas-refusal-relayed.md)
- [Two copies of a console that replaced one voter's link at once gave two votes](one-voter-replaced-twice.md)
- [A poll whose only gateway was out for three seconds lost the voters who had been told "in line"](only-gateway-given-up-too-soon.md)
- [A damaged snapshot stranded the only sound database](only-snapshot-damaged.md)
- [An organiser, or one replica, could take an operator's memory](operator-memory.md)
- [One gateway, or one replica, could tell an operator that it had left](operator-told-it-had-left.md)
- [Operators kept a slow ledger down](operators-keep-a-slow-ledger-down.md)
- [One replica had live operators marked away](operators-marked-away-by-one-replica.md)
- [One leader had honest operators exit, with no fork](operators-stopped-by-one-leader.md)
- [`vote` counted an option's name for another option](option-named-like-a-place.md)
- [Two ordinary rolls were refused or questioned for nothing](ordinary-rolls-questioned.md)
- [An organiser could fill a gateway's line, and shut other polls' voters out](organiser-fills-the-line.md)
- [An outage from the seal on was blamed on the members](outage-from-the-seal-on.md)
- [An outage made a miss out of a short window](outage-makes-a-miss.md)
- [A replica whose state had been outvoted answered again after a restart](outvoted-replica-forgets.md)
- [An over-weight ballot took its batch with it](over-weight-ballot-takes-its-batch.md)
- [An overload that one replica met first was known 10 s late](overload-known-late.md)
- [One organiser's gateways could shut another's out of a member](own-gateways-hoard-the-budget.md)
- [An organiser's own gateways could give honest members misses](own-gateways-make-misses.md)
- [The page believed one gateway's refusal](page-believed-one-refusal.md)
- [The voting page gave one gateway's word as a fact](page-gave-a-lone-word-as-fact.md)
- [The page rounded totals beyond 2^53](page-rounded-large-totals.md)
- [The page took receipts that the audit refuses](page-took-a-receipt-that-audit-refuses.md)
- [An error after a payment made the same command pay again](paid-twice-after-a-late-error.md)
- [`poll issue` did its work twice after a signal](issue-after-a-signal.md)
- [Two latecomers got one pass](moved-file-gives-one-pass-twice.md)
- [In the libraries, joiners shut out the first members, or counted as 1](joiners-shut-members-out.md)
- [A place meant one voter to the module, and another to the command](place-means-two-voters.md)
- [The libraries issued a weight that nobody had checked](library-issues-a-rare-weight.md)
- [A repeated vote went to the next motion, or got the last one's receipt](repeated-vote-in-the-next-motion.md)
- [An added gateway left open polls off its agenda](added-gateway-hides-open-polls.md)
- [The libraries gave withdrawn links, or links to dropped gateways](libraries-give-dead-links.md)
- [A write that was made was reported as failed](made-write-reported-as-failed.md)
- [A deleted roll stayed in the console's `-wal` file](deleted-roll-in-the-log.md)
- [The console kept its keys and mail password in plain text](secrets-in-plain-text.md)
- [Voter numbers followed the roll, and the paying key signed passes](numbers-in-the-rolls-order.md)
- [A gateway that stood still across the close shut voters out, and the result had no warning](paused-gateway-leaves-no-warning.md)
- [With one replica paused, a read that Q must agree on could wait out its whole time](paused-replica-stalls-agreed-reads.md)
- [A lying replica could take any amount of a peer's memory](peer-takes-any-memory.md)
- [A replica that could not list its blobs kept others from restarting](peer-that-lists-no-blobs.md)
- [A wrong clock alone deleted pieces, and stopped the renewal of keys](pieces-deleted-by-a-wrong-clock.md)
- [One replica had honest members overwrite their pieces](pieces-overwritten.md)
- [In an overload, members threw their anchors away](plain-shares-feed-an-overload.md)
- [A plan that was applied again after a start destroyed the database from before the reset](plan-applied-after-a-start.md)
- [Polls that were sealed together all missed their deadline](polls-sealed-together-all-miss.md)
- [A power cut during a start could leave a database that does not open](power-cut-keeps-the-marker-alone.md)
- [After a power cut the gate dropped confirmed entries, and a second history was signed](promises-not-synced.md)
- [A caller that wanted no proof paid for it twice](proof-charged-twice.md)
- [`settings propose` and `ledger reset` wrote over any file, even a key](proposal-over-a-key.md)
- [A leader that heard only proposals took itself for deaf](proposals-taken-for-silence.md)
- [`poll create FILE --max 2` paid for a poll that ignored the flag](question-flags-ignored-beside-a-file.md)
- [A gateway that trickled held the second verifier for a minute at each call](quick-check-held-by-a-trickle.md)
- [On a slow link, a liar's quick "no" beat an honest gateway's answer](quick-no-beat-a-slow-download.md)
- [Two of a poll's own gateways could fill its members' disks](quota-taken-over.md)
- [A quote raced with its own call to a slow gateway](quote-raced-with-a-slow-gateway.md)
- [An operator with a full disk said that it was ready](ready-with-a-full-disk.md)
- [With a majority up but fewer than Q, the followers said "ready"](ready-with-too-few-signers.md)
- [A write that was made was reported as refused, on the word of gateways](refusal-on-a-gateways-word.md)
- [A leader's early stamps had every replica refuse a write, which it then committed](refused-by-early-stamps.md)
- [The refusal of a read was taken for the refusal of the write that it was to prove](refused-proof-taken-for-refused-write.md)
- [A refused request was taken after a change of settings](refused-request-taken-later.md)
- [A refused ballot with a ticket made the seal overdue](refused-ticket-delays-the-seal.md)
- [The cures for refused writes gave strangers work that they did not pay for](refused-writes-unpaid.md)
- [A lost register, made again from a sorted roll, gave each voter another's pass](register-from-a-sorted-roll.md)
- [A `poll remind` that was cut short, run again, reminded some voters twice](reminded-twice.md)
- [A repair that was once told "gone" was put off for half an hour](repair-put-off-by-gone.md)
- [One replica could stop a wiped member's repair](repair-stopped-by-one-replica.md)
- [Pages and watchers made a gateway ask every replica, again and again](repeated-reads-asked-every-replica.md)
- [A reset that was cut short and run again destroyed the database that it had set aside](repeated-reset-destroys-copy.md)
- [`poll issue --replace --address` checked nothing](replace-checked-no-address.md)
- [`poll issue` guessed whose pass to replace, and what a newcomer weighs](replace-took-a-name-for-a-number.md)
- [The console gave up a replacement whose revocation had been made](replacement-given-up.md)
- [A replacement that another copy had overtaken revoked the link, and gave no new one](replacement-overtaken-unsent.md)
- [On a ledger of version 2.0, replacing a pass that had voted stopped every later `poll issue`](replacing-a-used-pass-on-an-old-ledger.md)
- [One replica took over an honest gateway's voting page](replica-serves-a-page.md)
- [A reset that was said to lose nothing forgot signed refusals](reset-forgets-refusals.md)
- [A reset from a deposed leader's copy made a refused write, and was said to lose nothing](reset-from-a-deposed-leader.md)
- [A replica counted a blob as held that it could not read](restart-forgets-a-damaged-blob.md)
- [After a gateway's restart, an organiser with no seat could fill its line again](restart-forgets-used-up-numbers.md)
- [A gateway that had just restarted reported every member as out of reach](restarted-gateway-reports-everybody.md)
- [A restore dropped the voters added since, if the backup had a recalled voter](restore-dropped-voters-beside-a-recalled-one.md)
- [A register or console that had missed a replacement gave that member a second pass](missed-replacement-gave-a-second-pass.md)
- [A row of totals got a pass](totals-row-got-a-pass.md)
- [Leads on input and the clients](leads-on-input-and-clients.md)
- [The module agreed to any charge](module-paid-any-charge.md)
- [A payment looked abandoned while its command was exiting](finished-payment-looked-abandoned.md)
- [Heavier links shut other members out, and a withdrawn link was given](heavier-links-shut-members-out.md)
- [A postal sheet, a price and a sound row were misread](three-small-misreadings.md)
- [The module refused weights that a paid poll had listed](listed-weights-were-not-issued.md)
- [A motion was carried by 1 to 4](motion-carried-by-its-opponents.md)
- [Questions, statements and groups were changed in silence](draft-changed-in-silence.md)
- [A later file was read otherwise than the first](later-file-read-otherwise.md)
- [Rolls that version 3.0 read rightly were refused](sound-rolls-were-refused.md)
- [Members were dropped from a roll, and subtotals got passes](members-dropped-and-subtotals-admitted.md)
- [`--skip-bad-rows` left out every member who weighed 2.500](three-decimals-were-skipped.md)
- [A quorum of `1.000` was 1, and 12,000 shares were 12](numbers-with-two-readings.md)
- [`poll invite` did not say that a replaced link was new](invite-did-not-say-new-link.md)
- [After a restore, a new message could have an old one's Message-ID](message-ids-repeated.md)
- [A restore forgot the links that had been replaced since the backup](restore-forgot-replacements.md)
- [After a restore two voters could get one link, and one voter two](restored-console-links.md)
- [After the retention, no command could show a result](result-gone-with-its-proofs.md)
- [On a slow link a result never arrived](result-on-a-slow-link.md)
- [The result page believed the device's clock, and one gateway's "too early"](result-page-believed-a-clock-and-a-liar.md)
- [A gateway that was back, and heard, could be sealed over for half a second more](returned-gateway-sealed-over.md)
- [An operator that kept raising its stake stopped others from handing over](rising-stake-stops-hand-overs.md)
- [A ledger whose disks were all rolled back served its old state](rolled-back-ledger-serves.md)
- [A first row's weight of 1,200 was read as 1, and a workbook's escapes as part of an address](rolls-misread-in-silence.md)
- [A test of the heartbeats' turns failed now and then](rota-test-raced-with-a-probe.md)
- [`TestRunbook` took honest work for a busy loop](runbook-took-replay-for-spinning.md)
- [A saved ballot could not get in line while the ledger was out](saved-ballot-needs-the-ledger.md)
- [A replica that often restarted never checked its last blobs](scrub-always-begins-at-the-first-blob.md)
- [After an outage a poll was sealed a second later than it could have been](seal-waits-for-a-look-up.md)
- [Starved replicas proposed the same seals again and again](seals-proposed-again-and-again.md)
- [Refusals put a seat to sleep through its window](seat-sleeps-through-its-window.md)
- [One gateway made the second verifier's quick audit call an honest poll faulty](second-verifier-blames-the-ledger.md)
- [The second verifier passed requests that the ledger must refuse](second-verifier-passes-a-request.md)
- [A poll's secret stayed on the disk after a slow clock was set right](secret-kept-after-the-clock-is-set.md)
- [A poll's key file stayed on the disk if its sync had failed](secret-left-after-a-failed-sync.md)
- [After a reset with loss, operators kept the secrets of lost polls and epochs](secrets-of-a-lost-log.md)
- [Tests passed in CI by being skipped](skips-in-ci.md)
- [Some checks could not fail](checks-that-could-not-fail.md)
- [A member that slept through a poll never stood in for it](sleeper-never-stands-in.md)
- [A batch that took over 30 s to reach its members was sent again for ever](slow-batch-sent-for-ever.md)
- [A piece that took over 15 s to upload could never be read](slow-piece-never-read.md)
- [A dealing that took over a minute to upload was never accepted](slow-dealing-sent-for-ever.md)
- [One organiser's slow poll could keep a gateway's whole window at a close](slow-poll-keeps-the-window.md)
- [A voter who was slow, or had left, was lost with their gateway](slow-voter-lost-with-a-gateway.md)
- [A starved replica never finished the beginning of a resumed watch](slow-watch-starts-over.md)
- [A gateway whose link to the ledger had slowed fell silent, and its holds lapsed](slowed-gateway-falls-silent.md)
- [Small batches took the processors that the tallies needed](small-batches-crowd-out-anchors.md)
- [A small roll could still take gigabytes](small-roll-took-gigabytes.md)
- [The state in a snapshot did not resume](snapshot-does-not-resume.md)
- [During an upgrade, a snapshot that broke once began again from nothing](snapshot-from-version-two.md)
- [After a committee's outage, a gateway waited as long again before it asked a spare](spares-wait-out-an-outage.md)
- [Voters with tickets are lost if every gateway is out at the close](every-gateway-out-at-the-close.md)
- [A final poll's notes were read stale](stale-notes.md)
- [A good ballot was refused on an answer from before it came](stale-search-refuses-a-ballot.md)
- [A share that a replica dropped late in its window was sent again too late](share-dropped-late-in-its-window.md)
- [One replica that stopped applying held dealings for 5 s, and members were blamed](stopped-replica-holds-dealings.md)
- [A replica on a thin link never caught up](thin-link-never-catches-up.md)
- [A stranger kept a gateway from learning of new polls](stranger-hides-new-polls.md)
- [Strangers could take the places of a replica's batches](strangers-fill-the-intake.md)
- [A repair that had failed for a while slept as long again, and ballots were then lost](stuck-repair-sleeps-on.md)
- [A ledger that had no time for its callers blamed the members](swamped-ledger-blames-members.md)
- [A swamped ledger excused a dead committee](swamped-ledger-excuses-a-committee.md)
- [A swept epoch key sank every later poll that drew its owner](swept-epoch-key.md)
- [A test of the console's mail clicked behind a dialog](test-clicked-behind-a-dialog.md)
- [The console told of a draft's failure to save inside unrelated dialogs](failed-save-in-a-dialog.md)
- [Seven tests failed now and then, since they asserted the machine's speed](tests-that-asserted-speed.md)
- [A ballot that had been in line was called late, if its pass was revoked meanwhile](ticket-for-a-spent-pass.md)
- [A voter whose link had seemed slow showed its ticket only after the seal](ticket-shown-after-the-seal.md)
- [A liar's ticket could crowd the honest one out of a second run of `vote`](ticket-with-spaces.md)
- [Ballots with tickets were sealed over before time had run out](tickets-sealed-over-early.md)
- [A step back of ledger time hung a gateway for good](time-steps-back.md)
- [A test that one replica's word does not tell the time failed now and then](time-test-raced-with-a-survey.md)
- [A `poll remind --at` that was cut short, run again, began a second reminder](timed-reminder-repeated.md)
- [A tiny workbook took gigabytes](tiny-workbook.md)
- [A torn record that was left in its file swallowed the next piece](torn-record-swallows-a-piece.md)
- [A gateway that trickled kept the Go client waiting for a second word](trickler-delays-go.md)
- [A gateway that dripped bytes held a read of the module for ever](trickler-holds-a-refusal.md)
- [A gateway that trickled held the second verifier for 40 minutes](trickler-holds-the-first-file.md)
- ["Try again" lost a ballot that the browser could not save](try-again-lost-an-unsaved-ballot.md)
- [A voter who was turned out of the lobby could put a false warning on a result](turned-out-voter-not-looked-up.md)
- [Voters whom other polls kept out until after the close were lost](kept-out-until-after-the-close.md)
- [Nodes that had followed a lost change of settings ignored the next](lost-settings-are-followed.md)
- [Two copies of one console that added a voter at once gave both the same link](two-consoles-at-once.md)
- [Two `poll issue` commands at once gave two members the same pass](two-issues-at-once.md)
- [Two copies of a console that launched one draft at once both paid](two-launches-at-once.md)
- [Two copies of a console that replaced links at once left a voter with none](two-replacements-at-once.md)
- [A node that a signal ended stayed stopped](units-and-signals.md)
- [One failed list of blobs could keep a replica at the gate for good](unlisted-peers-pile-up.md)
- [A stranger's reads stopped all key making, or took the ledger out](unpaid-reads.md)
- [Five operators could stop everybody's repairs](unread-pieces-stop-repairs.md)
- [Keys and pieces that a start found were relied on unsynced](unsynced-keys-and-pieces.md)
- [Voters' further uploads fed an overload](uploads-feed-an-overload.md)
- [The two verifiers gave different verdicts on some forged polls](verifiers-differed-on-failed-polls.md)
- [The second verifier established an archive whose `poll.json` showed other counts](verifiers-differed-on-spelling.md)
- [The two verifiers refused some archives with different verdicts](verifiers-refused-differently.md)
- [A voter who had been in line was told that no ballot came](voter-in-line-told-late.md)
- [The console dropped voters whom it took for a title or for headings](voter-taken-for-a-title.md)
- [Those who had voted were reminded that they had not](voters-told-they-had-not-voted.md)
- [A waiting `poll remind` sent revoked links, missed votes, and hung later commands if it was killed](waiting-reminder.md)
- [An operator on a slow link never got its watch begun](watch-never-begins-on-a-slow-link.md)
- [A weight of 1,200 was read as 1](weight-with-a-comma.md)
- [The second verifier passed a group's weight with no ballot](weight-with-no-ballot.md)
- [A starved gateway sent all its lines at the close](whole-line-sets-out-at-the-close.md)
- [A floor that had been withdrawn could become good again](withdrawal-taken-back.md)
- [A replica that had just woken could seal over ballots with tickets](woken-replica-seals-over-tickets.md)
- [A workbook with a group for each voter took the console past 256 MiB](workbook-of-countless-groups.md)
- [A workbook of 23 KB took 300 MiB](workbook-of-name-spaces.md)
- [A workbook of 1 KB still took 712 MiB](workbook-still-took-too-much.md)
- [A write that was refused for a fast clock was made later](write-dated-by-a-wrong-clock.md)
- [A pass that had been written was written again for the next voter](written-pass-written-again.md)
- [A poll's file lost an option called Null](yaml-dropped-an-option.md)
- [A headline named a winner that the question did not](headline-named-a-false-winner.md)
- [A double tap ranked two candidates](double-tap-ranked-two.md)
- [A draft in two tabs lost one tab's questions](second-tab-overwrote-a-draft.md)
- [The console told of mail that never went](console-told-of-mail-that-never-went.md)
- [Cancelling seemed to promise the whole price back](cancelling-promised-too-much.md)
- [Members that were switched off were shown as able to decrypt](absent-members-shown-as-able.md)
- [`can_decrypt` counted members who were away](can-decrypt-counted-the-absent.md)
- [Operators with full disks were still drawn](full-disks-were-drawn.md)
- [CSV had no byte-order mark, and a ranking's figures no labels](csv-garbled-and-unlabelled.md)
- [A restarted member that has waited over a minute for the ledger comes back late](member-late-after-a-long-wait.md)
- [A member that has lost thousands of pieces takes minutes to rebuild them](large-repair-takes-minutes.md)
- [A replica waited for ever for fences](fences-that-never-came.md)
- [A laggard got no pre-vote even if no other could win](laggard-is-shunned-for-ever.md)
- [The lab's voters forgot their tickets](lab-voters-forgot-their-tickets.md)
- [The voting page said "counted" of other answers than the voter's](counted-of-other-answers.md)
- [A long poll hid a motion from members, and a withdrawn link seemed to work](long-poll-hides-a-motion.md)
- [Schulze's method gave a seat that hung on a tie](schulze-hides-a-tie.md)
- [The forms of a result disagreed](forms-of-a-result-disagree.md)
- [Ten ballots by Meek's rule took two minutes, past the timeout and signals](meek-result-hangs.md)
- [A chair lost a motion, locked one unawares, or could not end one](chair-is-stuck.md)
- [A paragraph was left out of invitations, and screens said what was not so](screens-say-what-is-not-so.md)
- [A restore dropped check-ins, and a motion was wrongly carried](restore-drops-check-ins.md)
- [The libraries guessed whether a contest counts weights](libraries-guessed-unweighted.md)
- [A double click checked a member in and out again](double-click-checks-in-and-out.md)
- [A proxy was taken from a namesake](proxy-from-a-namesake.md)
- [A member who had voted in one contest was not reminded, and got no new link](half-voted-member-gets-no-new-link.md)
- [A new link was never sent if its poll closed first, or after a restore](close-strands-a-new-link.md)
- [Givers were left with dead links, and holders without their proxies, and nobody was told](givers-left-with-dead-links.md)
- [A removed owner made themselves owner again](removed-owner-finishes-a-request.md)
- [A proxy freed a member's sign-in](proxy-frees-a-sign-in.md)
- [A deputy took a member's link by changing their name, and the log counted nothing](renamed-member-gives-an-unlogged-link.md)
- [A wording could make a link part of another address](wording-encloses-a-link.md)
- [Deleting an election said that its voters were removed, and left them all](deleted-election-leaves-its-roll.md)
- [An election's invitation said that voting closes in 2200](invitation-closes-in-2200.md)
- [Lists and turnout counted members who had left](turnout-counts-members-who-left.md)
- [Shares that changed hands voted twice](shares-voted-twice.md)
- [A roll's change was left half made](roll-change-half-made.md)
- [Holders of proxies were cut off with no warning](proxies-were-cut-off.md)
- [After a restore, a leaver who had voted could come back as a newcomer](restored-store-forgot-a-voter.md)
- [A member who was added from an unweighted motion got a hundredth of their weight](member-added-in-a-motion-loses-their-decimals.md)
- [Links that were sent from a roll's poll were never followed by new ones](poll-on-roll-mails-no-new-link.md)
- [A workbook's number formats were ignored](workbook-formats-were-ignored.md)
- [Rows that were added up lost an address, or a member](added-up-rows-lost-an-address.md)
- [A kept decimal mark misread a file with the same separator](kept-mark-with-one-separator.md)
- [`[1,500]` was two options](thousands-split-in-a-bare-list.md)
- [A blank or misspelt region cost members their seat's vote](misspelt-region-lost-its-seat.md)
- [A lost register could not be made again from its own file](own-file-restored-nothing.md)
- [A restored folder paid for an election again](restored-folder-paid-for-an-election-again.md)
- [Only a file knew what had been paid for](only-a-file-knew-a-payment.md)
- [A register that had caught up refused paper](caught-up-register-refused-paper.md)
- [An operator's write that had been made was called expired](made-write-called-expired.md)
- [A poll was refused since its price had risen after its quote](price-rose-after-its-quote.md)
- [A fast clock let shares vote twice](fast-clock-let-shares-vote-twice.md)
- [An extension at the close let shares vote twice](extension-let-shares-vote-twice.md)
- [A timeout in an election became a TypeError](timeout-became-a-typeerror.md)
- [A voter who was kept out and then counted left a warning](counted-voter-left-a-warning.md)
- [A cancelled contest was not found once it was outlived, if an earlier one was launched again](outlived-contest-after-a-relaunch.md)
- [A liar could hide a motion by waiting for its end](liar-waits-for-a-motions-end.md)
- [Deleting a roll could crash the console](deleting-a-roll-crashed-the-console.md)
- [A sender that hung up could crash a box](hang-up-crashed-a-box.md)
- [A box checked spare shares after a member had hung up](spare-checked-after-a-hang-up.md)
- [The lab could not start many hundreds of operators on far links](lab-starts-operators-one-by-one.md)
- [Nodes could outgrow the memory that their units allow](nodes-outgrow-their-units.md)
- [A vote got the receipt of a motion that had ended](old-receipt-for-a-new-motion.md)
- [The module closed only some of an election's contests](module-closed-half-an-election.md)
- [The module took an election from an old list](module-took-an-old-election.md)
- [Beside a dead gateway, the module never confirmed a guess at a slow one](module-never-confirmed-a-guess.md)
- [One liar could make the module refuse every member who named no poll](liar-made-a-rival-of-an-ended-election.md)
- [The CSV of an unproved result was that of a proved one](unproved-csv-looked-proved.md)
- [One refusal had the module call a released result locked](one-refusal-made-a-result-locked.md)

## Reviews of the fixes

Each is by somebody who had not written the fix, and who tried to break it.

- [Review of the boxes' store and the seal in version 4.1](review-of-the-boxes-store.md)
- [Review of the gateways' and the voters' clients' fixes in version 4.1](review-of-gateways-and-voters-clients.md)
- [A review of pauses, dates and the drain](review-of-the-seal-under-overload.md)
- [A review of the keyring's locks, parents fetched together, and replacing a party](review-of-the-keyring-and-replacements.md)
- [A review of version 4.1's cheaper close](review-of-the-cheaper-close.md)
- [A review of version 4.1's fixes to the replicas, the boxes and the reset](review-of-replicas-and-boxes.md)
- [A review of dated decisions, the schedule of totals and the decoders](review-of-restores-and-decoders.md)
- [A review of the line, the operators' front, and the warning of a full link](review-of-the-line-and-the-full-link.md)
- [A review of edition 6, and of how a replica stores](review-of-edition-6.md)
- [A review of named payments, of edition 6's last rules, and of changes of a roll](review-of-named-payments-and-rolls.md)
- [A review of the handover's token, the gate and named payments in the store](review-of-the-token-and-the-gate.md)
- [Second review: "in line", the naming of voters, and knocks](review-2-casting.md)
- [Second review: the clients, the audits, the console and the pages](review-2-clients.md)
- [A review of version 4.1's fixes to the console and the voting page](review-of-the-console-and-the-voting-page.md)
- [Second review of the gateway's, the operator's and the units' fixes, by somebody who did not write them](review-2-gateway.md)
- [Second review: the lab, the tests that it changed, and the heartbeats' rota](review-2-lab.md)
- [Second review: the ledger under overload](review-2-ledger.md)
- [Second review: the gate, the floor, the reset, the rules and signed settings](review-2-replica.md)
- [Second review: what the reviewers themselves changed](review-2-second-reader.md)
- [Second review: the checkers, the simulation and its fixes](review-2-sim.md)
- [Breaking the third fixes: the clients, the audits and the pages](review-3-break-clients.md)
- [Breaking the third review's fixes: the command line, the console and the runbook](review-3-break-console.md)
- [Breaking the third fixes: the gateway, its holds and the seal](review-3-break-gateway.md)
- [Breaking the third review's fixes: the rules, and what a gateway relays](review-3-break-ledger.md)
- [Breaking the third round's fixes: the operator, and the checker's strictness](review-3-break-operator.md)
- [Fourth review: the early release, and the third round's fixes of the gateway and the operator](review-4-gateway.md)
- [Breaking the third round's fixes: the gate, elections and the store](review-3-break-replica.md)
- [Third review: the clients, the audits and the pages](review-3-clients.md)
- [Third review: the command line, the console and the runbook](review-3-console.md)
- [A third review of the gateway, its holds and the seal](review-3-gateway.md)
- [Third review: the operator, its streams and pieces, and the cryptography](review-3-operator.md)
- [Third review: replication](review-3-replica.md)
- [Third review: the rules, and the ledger's door](review-3-rules.md)
- [Third review: the checker and the simulation](review-3-sim.md)
- [Fourth review: the replica, the rules and the holds](review-4-ledger.md)
- [Fourth review: the clients, the commands and the console](review-4-clients.md)
- [Fourth session: testers' leads about the nodes, and what came of each](review-4-leads-nodes.md)
- [Fourth review: leads in the clients](review-4-leads-clients.md)
- [Review: tickets, and the seal's wait for them](review-casting.md)
- [Review: the clients' reads and writes, the audit and the second verifier](review-client.md)
- [Review: the console and the command line](review-console.md)
- [Checks that were made easier, and what became of each](review-excuses.md)
- [Review of the gateway's fixes, by somebody who did not write them](review-gateway.md)
- [What the ledger must do, and the test that shows each](review-ledger-demands.md)
- [Fifth review: the simulation's failed seeds, and leads about the ledger](review-5-ledger.md)
- [Fifth review: the gate's last two changes, by somebody who did not write them](review-5-gate.md)
- [Fifth review: a jammed leader, a reset on one peer's word, and revocations](review-5-jam.md)
- [Fifth review: the tests that were changed, by somebody who did not change them](review-5-tests.md)
- [Review of the operator's fixes](review-operator.md)
- [Review of eras, resets and handovers](../eras-review.md)
- [Review of the fixes to the replica, cosigning, the floor and the reset](review-replica.md)
- [Review: final refusals, the second edition, blame, and the charging of reads](review-rules.md)
- [A second reading of what the reviewers themselves changed](review-second-reader.md)
- [Review: what voters, organisers and auditors are told](review-what-people-are-told.md)
- [Review: the organiser's tools, by someone who had not written them](review-of-the-organisers-tools.md)
- [Review: how a roll is read and changed](review-of-rolls-and-weights.md)
- [Suspicions and smaller things: the clients, the console and the pages](suspicions-clients.md)
- [Suspicions about the gateway, the operator and the audits](suspicions-gateway.md)
- [Suspicions about the ledger, and what came of each](suspicions-replica.md)
- [In a fork, an honest member could answer two totals](second-answer-in-a-fork.md)
- [A request of many wide picks took seconds to refuse](quote-of-many-picks.md)
- [The time to make a ballot showed how many options were picked](time-showed-the-number-of-picks.md)
- [Replicas did not hear which edition a gateway can run](gateways-edition-unheard.md)
- [A total waited a second for a leader that was gone](total-waits-for-a-lost-leader.md)
- [One poll's refused ballots stopped all voting on a quiet shard](full-quota-stops-every-poll.md)
- [Four polls' stubs shut all other voters out of a gateway](stubs-fill-a-gateway.md)
- [A replica that claimed to lead could end a gateway's run](false-leader-ends-a-run.md)
- [A change of vote was lost, with no warning, if the ledger was out over the close](change-lost-in-an-outage.md)
- [A member's mutex could hang a test on simulated time](members-mutex-stops-simulated-time.md)
- [A gateway that left the settings at a close lost its voters with no warning](removed-gateway-leaves-no-mark.md)
- [A disk that was full for a second stopped a box for good](full-disk-stops-a-box-for-good.md)
- [A box filled its disk by compacting](box-fills-its-disk.md)
- [A full or read-only disk shut a box to reads](full-disk-shuts-a-box.md)
- [A bad sector in a box's index or stamp stopped it for good](bad-sector-stops-a-box.md)
- [A box adopted another's folder whose stamp was damaged](box-adopts-anothers-folder.md)
- [One flipped bit still cost a member a real poll's key](one-bit-costs-a-large-opening.md)
- [Trouble with one file kept a member from all its polls](one-key-file-stops-a-member.md)
- [A damaged file or a full disk cost a gateway its certificate](disk-costs-a-gateway-its-certificate.md)
- [Restarted boxes forgot where a leaver's box was](boxes-forget-where-a-leavers-is.md)
- [A damaged stamp stopped a box for good](damaged-stamp-stops-a-box.md)
- [After a power cut, the boxes came back seconds after the ledger](boxes-open-late.md)
- [In edition 3, waiting voters crowd out their own ballots](waiting-voters-crowd-out-ballots.md)
- [Gateways that all stop at a close lose a voter who was given room](stopping-gateways-lose-a-voter-with-room.md)
- [A false ballot makes a seal warn of a voter who was given up](false-ballot-makes-a-seal-warn.md)
- [`vote` takes a standing roll for a poll](vote-takes-a-roll-for-a-poll.md)
- [A vote after the upgrade hides a poll's revocations](carried-poll-hides-its-revocations.md)
- [The new casting had lost three mends of the old one](new-casting-lost-three-mends.md)
- [`doctor` fails a sound network of edition 3](doctor-fails-a-sound-network.md)
- [A ballot that is sent again after the retention is retried for ever](saved-ballot-retried-for-ever.md)
- [A second gateway could empty the first one's quota at a box](quota-moved-by-a-copy.md)
- [After a fork, an audit ended in an error and named nobody](audit-fails-at-a-fork.md)
- [A gateway can hide that a failed poll had a total](failed-poll-hides-its-total.md)
- [After the upgrade, a counted ballot was refused as `Gone`](counted-ballot-refused-after-the-upgrade.md)
- [Before the upgrade, `doctor` found fault with boxes that did not exist yet](doctor-faults-boxes-before-the-upgrade.md)
- [A ballot that was sent again was not waited for](resent-ballot-not-waited-for.md)
- [Review of eras, resets and handovers](../eras-review.md)
- [A few seconds of throttling paused the mail until a person came](throttling-paused-the-mail.md)
- [With many gateways, voters tried them all, and the network never recovered](voters-try-every-gateway.md)
- [A counted ballot was denied once its row had been dropped](dropped-ballot-is-denied.md)
- [A pause left its voter no time to be counted](pause-leaves-no-time-to-be-counted.md)
- [A crowd held a gateway to 5,000 requests a second, with most of its processors idle](turns-to-read-leave-processors-idle.md)
- [The wait for a silent newcomer let gateways' runs lapse](parting-uses-up-the-runs.md)
- [On a phone, the search among all polls had room for five letters](search-box-on-a-phone.md)
- [The review before a launch did not say what rankings and breakdowns reveal](review-was-silent-on-rankings.md)
- [A poll could wait in the boxes' line until after its deadline](line-outlasts-a-deadline.md)
- [A voter with a ticket was told `TooLate`](too-late-with-a-ticket.md)
- [Thousands of polls that closed together advanced together, and a third failed](thousands-of-polls-advance-together.md)
- [A voter and the seal waited for each other](late-upload-hides-a-timely-stub.md)
- [A few false ballots held a seal after the crowd had gone](false-ballots-outlast-the-crowd.md)
- [`genesis fetch` did not say that it had added no era](fetch-that-added-no-era.md)
- [The first gateway could keep `genesis fetch` from adding an era](first-gateway-spoils-the-eras.md)
- [A poll's turn can come after its members' five seconds](turn-comes-after-five-seconds.md)
- [A voter stayed a latecomer after the close was extended](latecomer-by-an-old-close.md)
- [An outage used up the seal's wait for gateways](outage-uses-up-the-wait-for-gateways.md)
- [One replica's word made a gateway say that a poll was long gone](one-replica-says-a-key-is-gone.md)
- [A replica that was killed in a handover asked for its record only after 2 s](restart-forgets-the-handover.md)
- [A network that was moved by copying stayed closed](moved-network-stays-closed.md)
- [Removing a refused member stopped every poll's mail](leaver-jams-the-mail.md)
- [An upgraded console sent no reminders](upgraded-console-never-reminds.md)
- [AUTH LOGIN needed one exact prompt](login-needs-one-prompt.md)
- [A new display name stopped the reminders](display-name-stops-reminders.md)
- [A restore did not pause an extended poll's mail](restore-does-not-pause.md)
- [A slow mail server got endless copies](slow-server-gets-copies.md)
- [Deleting a poll reset the daily limit](deleting-resets-the-daily-limit.md)
- [A body in Windows-1252 was mailed garbled](mail-body-garbled.md)
- [Invitations linked to dropped gateways](mail-links-to-dropped-gateways.md)
- [`poll remind` hung](remind-hangs.md)
- [One caller's idle connections shut the sign-in site](idle-connections-shut-sign-in.md)
- [Sign-in refused a member of one group](lone-group-is-refused.md)
- [A small backup or poll's file took gigabytes](small-files-fill-memory.md)
- [No election ended at round trips of 2 s](no-election-on-slow-links.md)
- [Four ways of restoring a machine left no mark](restores-that-left-no-mark.md)
- [Applying a past loss again made an empty disk count as sound](past-loss-applied-again.md)
- [A data folder from before a loss never rejoined](data-from-before-a-loss.md)
- [An operator exited when a loss undid its rejoining, or its raised stake](loss-undoes-a-stake.md)
- [Nodes with `ledgers` never found a replica that had moved back](replica-moves-back.md)
- [One death as a handover begins stops the ledger](death-in-a-handover.md) (open for rosters of three)
- [A handover's token trusted the silence of version 4.0](token-beside-version-4.0.md)
- [A machine's memory let an old disk through the gate](memory-vouches-for-an-old-disk.md)
- [Touching a replica's own mark declared nothing](touch-declared-nothing.md)
- [A new network never opened if most of its folders were copied](founding-copies-never-opened.md)
- [A change of owner after a crash counts as a restore](chown-counts-as-a-restore.md) (open)
- [A moved network that was killed as it opened stayed closed](moved-network-is-killed-early.md)
- [One gateway undid a reset with loss](one-gateway-undoes-a-reset.md)
- [One gateway faked a close, or chose it](one-gateway-fakes-a-close.md)
- [One gateway had a poll run twice](one-gateway-says-keys-are-lost.md)
- [A dropped gateway went on getting links](dropped-gateway-gets-links.md)
- [One gateway stopped every new poll](one-gateway-sizes-the-committee.md)
- [Three bytes from a gateway had sound boxes blamed](unknown-field-blames-the-boxes.md)
- [One replica had honest gateways called liars](replica-makes-gateways-liars.md)
- [One gateway's word was not marked](lone-word-is-not-marked.md)
- [The next motion hid a lost vote](next-motion-hides-a-lost-vote.md)
- [After the retention, a replaced ballot was called counted](replaced-ballot-counts-again.md)
- [A meeting's page knew only the first gateways](meeting-knows-only-first-gateways.md)
- [An audit waited a timeout for each part that was held back](held-parts-cost-a-timeout-each.md)
- [A liar was believed beside a slow gateway](slow-witness-given-up.md)
- [A liar beside a slow gateway steered a standing link's vote](liar-steers-a-standing-link.md)
- [A cloned machine gave two ballots one seed](cloned-machine-repeats-a-seed.md)
- [An organiser's gateways turned chosen voters away](own-gateways-were-two-witnesses.md)
- [A meeting's page stopped following after "already voted"](meeting-stops-after-a-second-device.md)
- [Operators who were away counted for a liar](away-operators-count-for-a-liar.md)
- [A false turnout had voters reminded](false-turnout-reminds-voters.md)
- [Unconfirmed mail passed the daily limit](unconfirmed-mail-passes-the-limit.md)
- [Leads on trust](leads-on-trust.md)
- [The two verifiers gave different verdicts](verifiers-differ-on-spoilt-archives.md)
- [An audit missed a fork whose receipt was of the longer history](audit-misses-a-longer-history.md)
- [A newcomer said that it was ready, and could not start](newcomer-is-ready-and-dies.md)
- [A ballot that every box had lost held up all handovers](lost-ballot-blocks-handovers.md)
- [A box that could not call out said that it was ready](cut-off-box-says-ready.md)
- [`doctor` passed a dead closed shard, and a gateway's dead URL](doctor-passes-the-dead.md)
- [A gateway without a certificate said that it was ready](certificate-fails-in-silence.md)
- [A replica that ran on 2.0 after the upgrade went astray](late-replica-of-version-2.md)
- [A lone replica's fast clock does lasting harm (open for a boot with no time service)](lone-replicas-fast-clock.md)
- [Read errors were taken for absence](read-errors-taken-for-absence.md)
- [A replica could not start on a full disk](start-on-a-full-disk.md)
- [A replica that was stopped as it entered an era exited with an error, or did not stop](stop-at-a-restart.md)
- [Replicas of 4.0 voided election after election beside a slow disk](slow-election-in-an-upgrade.md)
- [`/readyz` passed a replica that knew that it was unwell](ready-though-unwell.md)
- [A stopping replica left the quorum a second before it exited](stopping-replica-lingered.md)
- [One replica that was left on version 2 kept the ledger closed](replica-left-on-version-2.md)
- [A liar could log a total that the others had swept away](held-total-was-swept.md)
- [An audit stopped at a handover, and a quote is refused (the latter open)](audit-stopped-at-a-handover.md)
- [Edition 4 began beside boxes that could not run it](edition-ignored-old-boxes.md)
- [Suspects in the ledger](suspects-in-the-ledger.md)
- [More suspects in the nodes and the rules](more-suspects-in-nodes.md)
- [Two restores and one move passed for a move (open if they agree)](restores-passed-for-a-move.md)
- [A copy of newly founded folders passed for a sound disk](founding-copy-was-not-marked.md)
- [Version 2's ballots were offered only once](old-ballots-offered-once.md)
- [A member whose keys were restored can answer a fork twice (open)](restored-member-answers-twice.md)
- [A voter heard of a loss a minute late](stub-waits-on-a-stopped-path.md)
- [`handover submit` failed if it was repeated in a later era](repeated-handover-is-unknown.md)
- [A share at a handover was refused as forged](work-at-a-handover-is-called-forged.md)
- [One member could keep the others' work out, and have them named](refused-work-holds-the-last-turn.md)
- [A box that was handed over during an upload crashed](leaver-dies-of-a-late-upload.md)
- [A locked poll of the largest size got no key, and all its members were named](largest-locked-dealing-does-not-fit.md)
- [A handover took a box of version 3.1 for level, though it had no dealings](old-box-is-level-without-work.md)
- [A limit of twelve million in cents was refused](cost-above-a-billion.md)
- [A replica that was upgraded late gave up a sound database](sound-folder-taken-for-misapplied.md)
- [`found alone` let one machine of three expose a wide poll](found-alone-allowed-wide-polls.md)
- [An old connection hid a URL that no new voter could use](old-connection-hides-a-dead-url.md)
- [Any gateway could answer a knock](wrong-gateway-answers-the-knock.md)
- [Slight packet loss named sound gateways](lost-packets-name-sound-gateways.md)
- [A poll's own gateways behind shared proxies were both named](own-gateways-behind-one-proxy.md)
- [A gateway that was cut off for a moment named sound ones](brief-cut-names-sound-gateways.md)
- [A cut just before a close had the gateway that was cut off name sound ones](cut-after-the-last-knock-at-the-link.md)
- [Far keepers have a sound gateway named](far-keepers-name-a-sound-gateway.md)
- [A seal that awaited a restarted gateway also awaited its next beat](seal-after-a-restart-waits-for-a-beat.md)
- [A crowd's ballots waited in the lab until after the close](ballots-waited-in-the-lab.md)
- [A bad message in a GET or a stream was not refused as `Malformed`](bad-message-had-no-reason.md)
- [A poll's own gateway vouched for its URL after it had left the settings](dropped-own-gateway-vouches.md)
- [A restarted gateway did not learn of a handover](restarted-gateway-misses-a-handover.md)
- [A restarted gateway refused a dropped gateway's tickets](restarted-gateway-refuses-tickets.md)
- [A change that outran its notice's ticket was late](notice-without-its-ticket.md)
- [A slow voter who was counted left a warning](counted-slow-voter-warns.md)
- [A change that is rightly refused makes the result warn](refused-change-warns.md)
- [A change with a ticket is given up 30 s into an outage](notice-given-up-in-an-outage.md)
- [Two gateways of version 3.0 end a notice](notice-meets-old-gateways.md)
- [A change on the first device, after one elsewhere, was lost unwarned](overtaken-change-lost-unwarned.md)
- [A voter's earlier change ended their later notice](earlier-change-ends-a-notice.md)
- [A run with no answers threw a guessed election's ballots away, or cast them in the wrong one](rerun-with-no-answers-misjudged-a-guess.md)
- [A later run sent the ballot of a wrong guess](later-run-sent-a-wrong-guess.md)
- [A change that was repeated in a later login undid a later one](repeat-in-a-later-login.md)
- [A late change held the seal, and the result warned of voters who were counted](late-notice-holds-the-seal.md)
- [A change that was tried again lost the tickets of its notice](retry-dropped-a-notice.md)
- [A change whose receipt never came blocked every later one](change-after-a-lost-receipt.md)
- [A vote that was run again put a note before its JSON error](note-before-a-json-error.md)
- [An early close called a poll's own gateway absent](early-close-blames-own-gateway.md)
- [A new genesis file had only the first gateway's eras](new-genesis-lacks-eras.md)
- [Review of the mends of trust and mail](review-of-trust-and-mail.md)
- [A newcomer's box never heard of its era](new-box-never-hears-of-its-era.md)
- [A command that was verified ahead across a handover could part the replicas](foreseen-in-another-era.md)
- [A dead shard's polls held up an observer's other results](one-shard-held-up-other-results.md)
- [A request that needed no quote was refused by a long line](whole-request-not-asked-again.md)
- [Gateways that fell half a minute behind never caught up](repeated-stubs-end-their-own-answers.md)
- [A pass that was refused long before the close left a false warning](refused-pass-left-a-warning.md)
- [Members' copies through the replicas crowded out the work](copies-through-the-replicas-crowd-out-the-work.md)
- [Rationed shares waited past their poll's deadline](rationed-shares-outwaited-their-poll.md)
- [Observers kept slow gateways from recovering](observers-kept-gateways-down.md)
- [Polls failed in bulk on too few processors](polls-fail-in-bulk-on-too-few-processors.md)
- [The sorter lost lawful requests, and could be made to keep memory](sorter-and-other-clients.md)
- [A review of stubs that wait aside](review-of-stubs-that-wait-aside.md)
- [A review of the gateways' own TLS, and of voters' guesses and haste](review-of-the-gateways-own-tls.md)
