# The seventh outside check

The first of [edition 3](../docs/ballot-path.md). It found that [a full disk stopped a box for good](bugs/full-disk-stops-a-box-for-good.md).
