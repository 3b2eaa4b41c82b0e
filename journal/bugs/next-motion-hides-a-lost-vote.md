# The next motion hid a lost vote

**Found by.** An independent test of the clients and the retention.

**Showed.** A member cast with no signal, and put the phone away. On their return, "This poll has closed" showed for 0.3 s before the next motion took its place.

**Cause.** A booth that had been refused had nothing to lose, so the page moved on.

**Fix.** It stays, and the next motion is offered beside the news.

**Cost.** That member taps once to reach it.

**Test.** `TestTheNextMotionDoesNotHideALostVote`
