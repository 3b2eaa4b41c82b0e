# Review of dealings and shares at the boxes

A model that wrote none of it tried to lose a dealing or a share, to get a wrong sum, and to have an honest member named.

## Reproduced

- [One member could keep the others' work out, and have them named](bugs/refused-work-holds-the-last-turn.md).
- [A box that was handed over during an upload crashed](bugs/leaver-dies-of-a-late-upload.md).
- [A locked poll of the largest size got no key, and all its members were named](bugs/largest-locked-dealing-does-not-fit.md).
