package cli

import (
	"strings"
	"testing"
)

func TestAnUpdateTakesANewNameAndEndsTheOldLink(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1))
	s.run("roll create club.csv")
	s.says("roll update 1 now.csv", "1 got a new link")
	s.says("roll voters 1 --csv", "Successor")
	s.says("roll update 1 now.csv", "0 got a new link")
}

func TestANewWeightLeavesNoRareOneBehind(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.run("roll create club.csv")
	s.refused(exitUsage, "--votes-may-show", "roll replace 1 m0@example.org --weight 2")
}
