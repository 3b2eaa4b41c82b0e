package roll_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestAListNamesMembersOrIsRefused(t *testing.T) {
	members := roll.Roll{
		{MemberNo: "007", Name: "Ann Lee", Email: "home@example.org", Weight: 1},
		{MemberNo: "1234", Name: "Bo Lee", Email: "home@example.org", Weight: 1},
		{MemberNo: "2", Name: "Zoë Roy", Email: "zoe@example.org", Weight: 1},
		{MemberNo: "3", Name: "Cy Day", Weight: 1},
		{MemberNo: "4", Name: "Cy Day"}, // who has left
		{MemberNo: "5", Name: "Di Fox", Email: "fox@example.org", Weight: 1},
		{MemberNo: "6", Name: "Ed Fox", Email: "fox@example.org"}, // likewise
		{MemberNo: "di fox", Name: "Flo Gil", Weight: 1},
	}
	for list, want := range map[string]string{
		"":                                     "is empty",
		"Number\n":                             "[]",
		"7\r\nZOE@example.org\r\n\r\nbo lee\n": "[0 2 1]",
		"Papers\n\nNumber;Name\n1.234;\n;Zoe\u0308 Roy\n4;Cy Day":  "[1 2 4]",
		"email,name\n,Bo Lee\nzoe@example.org,Z. Roy":              "[1 2]",
		"Z. Roy,zoe@example.org":                                   "[2]",
		"First,Last\nBo,Lee":                                       "[1]",
		"number,name,email,weight,group,voted,member\n2,,,1,,no,3": "[3]",
		"cy day":                             "several members",
		"email,name\n,Cy Day":                "several members",
		"fox@example.org":                    "several members",
		"Di Fox":                             "several members",
		"email,name\nfox@example.org,Ed Fox": "[6]",
		"Card,Name\n6,Di Fox":                "column 1 has member numbers",
		"Name,weight\nBo Lee,2":              "[1]",
		"Name,Sent\nBo Lee,2027-01-01":       "[1]",
		"3,zoe@example.org":                  "names another member",
		"8\n7":                               `row 1: "8" is not a member`,
		"7\nNumber\n2":                       `row 2: "Number" is not a member`,
		"home@example.org":                   "several members",
		"7\nAnn Lee":                         "row 2: Ann Lee (007) is also in row 1",
		"Number\n1,234":                      "more cells",
		"Number,name\n2,Cy Day":              "names another member",
		"Card,Date\n7,2027-01-01":            "no telling",
		"Number,Date\n,2027-01-01":           `"" is not a member`,
	} {
		sheet, err := roll.Parse([]byte(list))
		var places []int
		if err == nil {
			places, err = sheet.Pick(members, roll.Columns{Member: "Number", Name: "First", Surname: "Last"})
		}
		if got := fmt.Sprint(places); (err == nil && got != want) || (err != nil && (want[0] == '[' || !strings.Contains(err.Error(), want))) {
			t.Errorf("%q gives %s and %v, and not %s", list, got, err, want)
		}
	}
}

func TestAListsSurnamesMayBeHeadedName(t *testing.T) {
	members := roll.Roll{{MemberNo: "1", Name: "Ann Lee", Weight: 1}, {MemberNo: "2", Name: "Bo Roy", Weight: 1}}
	sheet, err := roll.Parse([]byte("Nr;Name;Vorname\n1;Roy;Bo"))
	if err == nil {
		_, err = sheet.Pick(members, roll.Columns{Member: "Nr", Name: "Vorname", Surname: "Name"})
	}
	if err == nil || !strings.Contains(err.Error(), "names another member") {
		t.Errorf("a mistyped number gives %v", err)
	}
}
