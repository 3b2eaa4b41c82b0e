# Two `poll issue` commands at once gave two members the same pass

**Showed.** Two replacements at once both succeeded. Both old passes were revoked, and Ann and Bob had the very same new one.

**Cause.** Nothing locked the register between reading and saving it, and a pass is made from its number.

**Fix.** A command holds a lock beside the register from before it reads the register and the roll until it has written the passes. The new package
`lockfile` uses `flock`, and on Windows a file that is opened unshared. After its write, a command also reads the roll again, and refuses if the
network has counted further than its own numbers.

**Cost.** Commands take turns, within `--timeout`. The Windows lock was compiled and not run. For two copies of a register, see [two consoles at once](two-consoles-at-once.md).

**Test.** The first now wants both commands to succeed, and has a slow gateway so that they always overlap.

    go test ./internal/cli -run 'TestOrganiserTwoIssuesAtOnceGiveOnePass'
    go test ./internal/sys/lockfile -run 'TestOneHolderAtATime'
