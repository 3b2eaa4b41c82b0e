# Removing a refused member stopped every poll's mail

**Found by.** An independent test of the connectors.

**Showed.** 22 of 27 invitations stayed waiting, some of them another poll's, and each `poll remind` exited with "This poll has no such voter".

**Cause.** Going on after a pause revived the leaver's message. The sender took its error for an outage, so it stayed first in line.

**Fix.** That message is dropped. Two more of the kind were found by reading: a poll whose links cannot be made now shows its trouble and is passed over, and polls take turns, where a large roll used to go first for hours. An error of the disk still stops all mail, since a message that cannot be marked would be repeated.

**Test.** `TestEachMessageGoesOnce`
