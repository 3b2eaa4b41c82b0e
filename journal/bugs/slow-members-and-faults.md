# Members on slow links lose voters in line when some of them fail

**Open.** No fix has been tried, and it has no test yet.

**Showed.** A poll of 3 of 5 had three gateways and a surge of 300 voters, and each member one link of 500 kbit/s. After 25 s one member was restarted, one was paused for 80 s, and one lost its link.
121 and 122 voters got `NotCounted`, in two runs of 8d47fdf6; on fdfc92e0 it was 225. With no fault none did, but the last receipt took about 280 s.

**Found by** the tester b2-nodes.

**Cause.** Not established. The links of the live members stayed full, and carried 23 MB for 10 MB of ballots. A guess is that several gateways send the same ballots, and that batches which clash go again whole.
