# `[1,500]` was two options

**Found** by the final checks of version 4.0, and left then by design.

**Showed.** `options: [5,250,500]` gave three options, where 5,250 and 500 may have been meant.

**Cause.** Bare integers in order were spared the refusal of a comma between digits.

**Fix.** They are not if an item after the first has three digits. `[10,20,50]` is still taken.

**Cost.** `[100,200,500]` needs spaces. Nothing tells it from `[5,250,500]`.

**Test.** `TestAnOptionIsNotSplitAtItsThousands`.
