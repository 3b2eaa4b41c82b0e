# Replicas did not hear which edition a gateway can run

A gateway said so only in `KeepHolds`, which it does not call in edition 3. So every gateway seemed to be behind, and a later edition would have begun only after the replicas' hour of patience.

Each beat's request now says it. One beat in four goes round the replicas, so all hear within a few seconds. Test: the `upgrade` trial, in `TestTrials`.
