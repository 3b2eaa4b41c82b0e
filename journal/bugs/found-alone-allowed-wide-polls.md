# `found alone` let one machine of three expose a wide poll

**Found by.** An independent reading of the documents' warnings.

**Showed.** A network of three machines that was founded alone took polls of over 256 values, though at 2 of 3 one replica can fork it. With one member's help, whoever broke into one machine could have such a poll decrypted twice, and read every ballot.

**Cause.** The default reasoned from the founder, who has seen every key. But each machine holds only one.

**Fix.** The setting is on by default only if every replica has the same host, which can read the ballots anyway. To raise Q in its place would stop three replicas whenever one is down.

**Cost.** At a bare majority of 3, 5 or 7 machines, wide polls need the flag, or another replica. The command says so. A network that exists keeps its settings, which only its keepers can change.

**Test.** `TestNoOneMachineOfSeveralCanExposeAWidePollByDefault`
