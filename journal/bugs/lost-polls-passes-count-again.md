# After a reset with loss, the passes of a lost poll counted in the next

**Showed.** A reset with `--accept-loss` lost poll 1. Its organiser's next poll got that number, and the very same passes. Two holders of the lost poll's links voted, two of the three real voters were refused as `AlreadyVoted`, and the audit passed.

**Found by** the fourth session's tester of operations.

**Cause.** A pass names the network, a poll's number and a voter number, under the registrar's signature. A reset with loss gives numbers out again, and `poll create` and the libraries take the account's key as every poll's registrar. The console has always had one for each poll.

**Fix, in part.** `poll create`, Go's `Create` and the JavaScript organiser ask whether the ledger has ever been reset. If so, the registrar is [derived](../../docs/api.md#writes) from the key, or from that of `--registrar`, and the request's nonce. Later calls work it out again from the log.
Such a poll's register has the registrar in its name. Either of two gateways' word for a reset is enough, and a gateway gives it if any of the Q replicas that it hears does.

A second tester got past that with a request that was signed before the reset and made after it. The new poll even took over the lost one's register, and so its voters.
Now `poll create` writes no passes, and says to cancel, if it finds another poll's register under that name, or if it takes up an earlier run's request across a reset and has no register of that request.
A third tester showed that the same roll is no sign of the same poll, so a register now has its request's nonce.
Only `poll create` looked at that, so `poll voters`, `issue`, `invite` and `remind` still took a lost poll's register for the new poll's. Now loading a register compares it with the nonce in the log, and the file of messages goes by the poll's closing time too.
A register that version 2.0 wrote last has no nonce, and is taken as it is.

**That left it open**
- for a request that version 2.0 or an organiser's own code makes;
- for one that is signed before the reset and made after it, within its five minutes, by a library, or by one run of `poll create` that has not got the lost register;
- if the only gateway that answers lies, or is of version 2.0, or if all the replicas that it hears have been replaced since or lie.

Numbers that are never given out twice would close all three, but the ledger has no command by which a reset could skip them, and one needs a new edition of the rules.
Deriving always would close the last two. It was weighed and left out: on every network, with no fault at all, version 2.0's commands and libraries could then issue no pass for a new poll, and nor could a program that signs with the key as the manual describes.
The runbook says to have organisers change their keys.

**Cost.** Two more reads in `invite`, `remind` and `voters`, one in `issue`, and one at two gateways for each new poll, which waits some seconds for one that is down. After a reset, or on a liar's word that there was one, only this version's commands and libraries can issue a new poll's passes; others refuse.
A `poll create` that is run again across a reset may cost the charge of a poll that is cancelled.

**Test.** `go test ./internal/cli/... ./web/browsertest ./internal/node/gateway -run 'TestAfterAReset|HidesNoReset|HidesAReset|ALostPollMayShare|OfTheSameRoll|UsesALostPolls|OfItsRegistrar'`: all fail without the fix. They are told of the reset by a proxy; the testers' runs have a real one.

**In version 3** a loss begins [an era](../reset.md#version-3-vouching-and-losses-as-eras), in which polls are numbered on from its time. `TestALossFailsOpenPollsBeforeTheirDeadlinesAndReusesNoNumber`, in `internal/node/ledger`, shows it.
