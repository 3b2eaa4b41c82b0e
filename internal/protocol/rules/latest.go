package rules

// LatestEdition is the latest edition of the rules that this build can run.
const LatestEdition = 4
