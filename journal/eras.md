# Eras: the format and the rules

**The problem.** Version 2.1 could not change its keepers, and its reset with loss went on under the same keys and numbers. So nobody could tell the lost history from the new one. A lost poll's passes counted in the
next poll of that number, and turned 5–0 into 2–3 with a clean audit. Five known issues came from patches for single cases of that.

An era makes the two histories differ in everything that is signed. [formats-3.md](../docs/formats-3.md#eras) has the result. These were the choices in building it.

| Choice | Instead of | Why |
|---|---|---|
| An era is a view of the genesis, `Genesis.Under` | passing a roster to each of the 80 files that read one | whatever is built on a view signs and verifies in its era, and cannot mix two |
| The era's id takes the place of the network's in what replicas sign | a further field | era 0's id is the network's, so nothing of version 2 changes |
| A charter has whole settings, and is an amendment | only the list of shards | there is one proof of the settings in force, and keepers have signed all of it. A loss can replace gateways too. A handover that an amendment overtakes is refused, and does not undo it |
| An operator's key names the last loss | a flag that a loss sets on each operator, and a rotation clears | a rotation signed in the lost history could be replayed to clear the flag. Nor need a loss rewrite every operator |
| The leaf names the era that it follows | finding a leaf's era by the records' indexes | with two losses from different copies, that gave leaves of era 0 to the abandoned loss |
| The leaf has the count of polls before it | | a client can prove that a poll was lost |
| Records are listed in the order in which their server entered them | by time | past keepers could date a false loss early, and an honest server that had seen it in a receipt would lead every newcomer into it |

**A wrong guess.** The first chain took every logged charter to have a record. A crash before its leaf is cosigned, and then a second loss, left a lineage with a gap for good. A later checkpoint now proves that link.

**Not solved.** Beats and bundles do not name an era. A gateway that has missed a loss goes on clearing polls that it has never heard of, as one does that lags.
