# A dead shard's polls held up an observer's other results

**Found** by reading, while [a neighbouring bug](wait-outlasted-a-failed-poll.md) was mended.

**How it showed.** With 60 waits for a poll whose slices never came, the same observer gave no result for a sound poll of another shard.

**Cause.** All polls shared 48 turns to be prepared, and one kept its turn for as long as it tried. A poll that waited for a turn took no news meanwhile, not even of its own failure.

**Fix.** Each shard has its own 48 turns, and a poll takes news while it waits for one.

**Cost.** An observer that starts late may fetch 48 polls of each shard at once, at most a megabyte each.

**Test.** `TestPollsOfASilentShardHoldUpNoOthers`.
