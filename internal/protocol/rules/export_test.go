package rules

var FreedLeaves = freedLeaves

// LatestBegun lets these tests go on to edition 5 before any network does.
const LatestBegun = max(LatestEdition, FifthEdition)

func init() { latestBegun = LatestBegun }
