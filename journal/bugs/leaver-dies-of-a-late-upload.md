# A box that was handed over during an upload crashed

**Found by.** [The review of work at the boxes](../review-of-work-at-the-boxes.md). No release had it.

**Showed.** A member was still sending a dealing when its carrier's seat was handed over. The box's process then died of a nil pointer, just when its successor
was to copy from it. A box inside a replica would have taken that along. A leaver also broke off any fetch that came with a key which the settings do not list.

**Cause.** A leaver has only its folder, with no carrier and no holder. It refused all calls but fetches, but only before their bodies were read, and the call
then went to whichever opening was current by then. And it asked its missing holder whether a fetch came from a member.

**Fix.** The one function by which a call reaches an opening refuses for a leaver. Only fetches and metrics go round it.

**Cost.** None.

**Test.** `TestABoxThatIsHandedOverDuringAnUploadRefusesItAndGoesOn`.
