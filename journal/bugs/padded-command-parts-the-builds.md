# One padded command could give replicas of 3.1 and of 4 different states

**Found by.** A review of the new rules, by reading, and then both builds' decoders on the same bytes.

**Showed.** In edition 4, a command of beats that also had a field of edition 5 was applied by 3.1, and was a tick to version 4. With other bytes it was the reverse.
One lying replica could propose it during a rolling upgrade. No honest node writes such bytes.

**Cause.** A replica drops the fields that it does not know, and finds that it has by the command's size. But some encodings are shorter than the usual one: a list of one number saves a byte if it is not packed.
So a liar can make room for a field that 3.1 then passes over, and that version 4 reads.

**Fix.** A replica first reads a command with edition 5's fields renumbered, which is exactly what 3.1 sees. Only if that fails does it read them, and then the command must need edition 5.
Of 400,000 random commands of this kind, the two builds differed on 5,617 before, and on none after.

| Weighed | Why not |
|---|---|
| Take only the one encoding, as for a write | Right for a new edition. In editions 1 to 4 it would refuse what 3.1 applies, which is the same fork |
| Clear the new fields after decoding | A new field can fail to decode, or take another's place in a `oneof` |
| Cut them out of the bytes | Lengths must be written again, and the bound on a decoder's memory goes by the length |

**Cost.** One more pass over the tags of a command, which enters no bundle.

**What is left.** Version 3.1 differs from 3.0 in the same way. Nothing can change that now.

**Test.** `TestAFieldOfTheFifthEditionThatVersion31PassesOverIsPassedOver`, whose cases also pass on 3.1's decoder.
