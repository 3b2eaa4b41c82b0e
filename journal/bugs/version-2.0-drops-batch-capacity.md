# A proposal that version 2.0 writes takes `batch-capacity` away

**Open.**

**Showed.** On real processes, in two runs of two. An upgraded network had a `batch-capacity` of 500. With version 2.0's commands a keeper proposed `--seat-fee 9`, and all signed and submitted.
Each exited with 0, and `batch-capacity` was then unlimited. Those commands never print the setting. With this version's it stayed 500.

**Found by** the tester u-ops.

**Cause.** `ParseSettings` passes over a setting that it does not know, and `settings propose` writes the rest back. An absent `batch_capacity` means zero. This version would do the same to a setting of a later one.

**Not mended,** and no fix was tried. Version 2.0 cannot be changed, and its text is the same as that of keepers who mean to lift the limit. To tell them apart, the rules would need a zero to be spelt out.
The steps of the upgrade have keepers' commands go first. Check with this version's `settings show`.

**Cost.** None, since nothing has changed.

**Test.** `STRICT=1 go test ./internal/protocol/rules -run TestBugAProposalOfVersion20`, which is expected to fail.

**Closed in version 3,** and its open test deleted. Edition 3 does not read that setting.

**Its kind is mended in version 3.1.** `settings propose` and `handover plan` refuse if the network has a setting that they do not know (`TestALaterVersionsSettingIsFollowedButNotDropped`).
