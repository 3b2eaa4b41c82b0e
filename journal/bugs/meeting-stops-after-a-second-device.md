# A meeting's page stopped following after "already voted"

**Found by.** An independent test of the clients.

**Showed.** A member voted on one device, and then cast on another's open page. The next motion did not take that page over.

**Cause.** The page keeps the news of a lost vote in view, and took every refusal for that.

**Fix.** A first ballot that is refused with the voter's receipt is no loss. A change that is refused still is. It costs nothing.

**Test.** `TestAMeetingGoesOnAfterAVoteOnAnotherDevice`
