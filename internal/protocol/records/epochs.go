package records

// MaxEpochsAsked bounds the epochs in one GetOperatorRequest.
const MaxEpochsAsked = 256
