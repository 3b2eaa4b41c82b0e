// Package rollchange decides how a list of voters may change. It is a core: it does no I/O and reads no clock.
// [Roll.Plan] takes the members and a [Request], and returns what to store and send, or an [Error].
// Some errors are doubts, such as [Namesake], which the organiser settles by asking again with their answer.
//
// What it protects is that one person has one voter number. The network sees only numbers, so it cannot check that.
//
// A poll's own roll and a standing roll go through the same steps:
//
//  1. draft.go reads the members once, and finds those whom the request names.
//  2. edit.go turns the request into a list of members, each as they were and as they will be.
//  3. checks.go holds that list to the rules: nobody twice, room in every open poll, and no vote shown unasked.
//     A poll's own roll is here a roll with one open poll. contests.go adds what an open election needs,
//     and weights.go keeps weight from voting twice.
//
// They differ in what the ledger keeps of the list, and so in how an old copy of the store finds that it is old.
// own.go and census.go have that for a poll's own roll, and standing.go for the other kind.
// numbers.go has what member numbers make simpler, and proxies.go who holds whose link.
// v2.go has the polls that version 2 made, in which a new link takes a new number.
//
// A new kind of change is a field of the request and a step in edit.go. A new rule is a function in checks.go.
package rollchange
