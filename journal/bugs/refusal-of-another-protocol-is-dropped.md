# A worker of another protocol called for ever, and nothing said why

**Found by.** A model that checked a record of clients' requests, and the manual's promises, from outside.

**How it showed.** A worker of 0.4.0 beside newer coordinators, or the reverse, neither ended with status 2 nor logged a word.

**Cause.** A worker sent its hello and its first heartbeat together. The coordinator queued its refusal, took the
heartbeat for a second hello, and threw, which ended the link before the refusal was written. The tests' stand-in
for an outdated coordinator ignored that heartbeat.

**Fix.** A coordinator closes the link after a refusal, which sends what is queued and ignores what arrives. For the sake
of 0.4.0's coordinators, a worker holds its heartbeat back until the hello is answered.

**Test.** `WorkerLinks.AWorkerOfAnotherProtocolHearsItsRefusalThoughAHeartbeatFollowsItsHello`, and
`LeaderLineTest.EndsIfMostSpeakAnotherProtocolButNotWhileItComputes`, whose stand-in now behaves as 0.4.0 does. Both fail
on f0d06fa7.

**Cost.** One more round trip before the first heartbeat on a new link. A change of leader uses links that are open.
