# An election's pictures ran into the rate for downloads, and timely members were late

**Found by** a tester of version 4.1, on real processes.

**Showed.** Three contests had 289 KB of details each, and 120 members a second voted at one gateway. 876 of 3,000 were told `TooLate`, though they began up to 13 s before the close. No result warned.

**Cause.** Details from the gateway's memory were charged as any other download. A member's first contest was then a debt that barred their next, and they can send no stub without it.

**Fix.** Like the poll itself, they have no rate. Any other blob is charged as before, once it is known not to be kept. The tester's crowd then lost nobody.

**Cost.** A stranger can fetch up to a mebibyte a call with no rate, so only the link bounds that, as it does the pages.

**What is left,** by reading. Replies still share 256 MiB while they are sent. A voter who is refused for that leaves no warning.

**Test.** `TestAnOpenPollsDetailsCostNoAllowance`.
