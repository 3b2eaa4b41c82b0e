package rules

var FreedLeaves = freedLeaves
