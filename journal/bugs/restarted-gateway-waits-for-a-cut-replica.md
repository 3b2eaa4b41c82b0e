# A gateway that restarts waited 2 s for a replica that is cut off

**Showed.** In seed 9092747 of the simulation. All four gateways came back empty half a second before a close, while the leader was cut off. They opened the poll after 2.2 s, however long the cut lasted.
The poll had too few ballots, and its failure was seen 0.9 s past promise 4's limit.

**Cause.** A gateway that starts asks every replica for the time, once, and waits for up to 2 s. Those in reach were holding an election, and so told no time. It then waited for the one that was cut off.
Our first guess, that it went on waiting after enough had agreed, was wrong.

**Fix.** Until it knows the time, a gateway asks those that told none again, about every 60 ms. Operators do not, since they are thousands.

**Test.** `TestGatewaysThatRestartDoNotWaitForAReplicaThatIsCutOff` in the simulation, and `TestASurveyThatWaitsForALostLeaderLearnsTheTimeFromTheNext` in `ledgerclient`.
