# After a reset with loss, a liar can stop its peers with a checkpoint of the lost log

**Showed.** Three replicas were reset from a copy that lacked a payment. One then showed the others the checkpoint that had it. They stopped serving, and named it.

**Cause.** A replica stops when it is shown another log that Q have signed. A checkpoint does not say whether it is from before a reset, so one of a lost log looks just like a fork.

**In version 2** no fix was safe. Three were weighed. To want the word of two peers would hide a real fork, in which one honest replica may be all that shows the other side.
To ignore checkpoints up to the floors of the plan leaves the bound to the liar: it can report a huge floor, or a low one where only it knows better.
To judge each signature by its own signer's reported floor fails too. Of three replicas, A is shown by X a checkpoint that X and Y have signed, within Y's reported floor and beyond X's.
Either X lied low and shows the lost log, or Y lied high and has since forked the log with an honest X. A sees the same bytes in both cases.
Checkpoints would have to name their reset, which changes what every client verifies.

**Cost.** Time only, until the keepers bar the replica that is named, and restart. One liar can stop the network in other ways too.

**In version 3** a loss begins [an era](../reset.md#version-3-vouching-and-losses-as-eras), which checkpoints name. One of the lost log is only a forgery there.

**Test.** `go test ./internal/node/ledger -run TestACheckpointOfALostLogStopsNobody`
