package records

// MaxEpochsAsked bounds the epochs in one GetOperatorRequest.
const MaxEpochsAsked = 256

// MaxMovesHinted bounds the moves in the answer to one heartbeat.
const MaxMovesHinted = 32
