# Those who had voted were reminded that they had not

**Showed.** The console started with reminders waiting and the network out of reach. 30 were sent, and only 20 had not voted.

**Cause.** Sending did not wait for the first look at who had voted.

**Fix.** A reminder goes only within 30 s of a refresh that read all batches. Invitations do not wait.

**Cost.** Reminders wait while the network is out of reach.

**Test.** These fail on version 2.0:

    go test ./internal/organiser -run 'TestThoseWhoHaveVotedAreToldThatTheyHaveNot'
