# Solvers' connections rested on the old key after `cluster rekey`

**Found by.** The model that wrote `cluster rekey`.

**How it showed.** Whoever had the old key and a recording of their opening could read them until the job was paused.

**Cause.** Their secrets came from the key and two public nonces, once.

**Fix.** The nonces are X25519 public keys. Each end tells the other of its newest key, and mixes it into its cipher once both
have it, so a solver that is frozen meanwhile breaks nothing. A connection whose peer has not done so ends 9 s after the old key
is dropped. Closing and calling again would have ended the attempt.

**Test.** `TcpMesh.AnOpenConnectionOutlastsItsKeyOnlyIfThePeerHasTheNewOne`, `Handshake.TheKeyAndARecordingDoNotGiveTheSecrets`.

**Cost.** One X25519 exchange for each connection, not timed. The handshake has version 3.
