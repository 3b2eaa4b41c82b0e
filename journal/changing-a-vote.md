# Changing a vote

**The problem.** A second `vote` left the first standing. In Estonia in 2023, 3.3% of internet votes were repeats. The registrar makes every pass, so if a pass could change a vote, it could overwrite all but one and read that one.
A change is therefore signed by a key from the pass and a code of 100 bits, which the voter's device draws. A model of the rules found no attack in 551,419 states, and one whenever any of its 21 checks was removed.

**It is off by default.** A dishonest page can pass every challenge, cast honestly, and use the code later. Only a check after the close shows that. Changes are public too, so they do not resist coercion.

## Where the parent comes from

A change carries the header, hashes and signature of the ballot that it replaces.

| Option | Cost | |
|---|---|---|
| The device keeps it | 359 bytes, too long to copy to another by hand | no |
| The ledger keeps it | seven times a row | no |
| Fetch the whole ballot from the boxes, as an audit does | 34 KB, and 70 ms from the tap to the form on loopback | **chosen:** one path for every device, and no new call |

## A repeat must undo nothing

The ledger takes one ballot for each turn, so old bytes are harmless. The danger is a client that signs afresh when its user only meant to try again.

- The page signs only at a tap on *Cast*. After a crash it sends the saved change, and says so if another came first.
- `vote --change` sends its folder's last change again if that has the same answers. If it has been replaced since, the command fails.
- Go's `Change` takes the receipt of the ballot to replace. [At first](review-of-a-polls-life.md#voters) it did not.

## Wrong guesses

- We meant to keep the code beside the ballot. Two tabs would then overwrite each other's, and the one that counted could be lost. It has its own key, written before any ballot has it.
- The module did not check a code against the parent, so a slip of the finger would have cost the voter their answers, with "your ballot was not accepted".
- `receipt check` cannot tell offline whether a ballot was replaced: a receipt does not even show that its poll allows changes. It asks a gateway if one is named, and otherwise says that it does not know. A receipt that carries the seal's proof was not built.
