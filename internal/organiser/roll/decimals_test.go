package roll_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestWeightsWithDecimals(t *testing.T) {
	for _, test := range []struct {
		weights string
		layout  roll.Layout
		want    string
	}{
		{"0.7516 1.2 3", roll.Layout{Decimals: 4}, "[0.7516 1.2 3]"},
		{"0.7516 1.200 3", roll.Layout{Decimals: 4, Mark: roll.Point}, "[0.7516 1.2 3]"},
		{"1,5 1,200 1'000,25", roll.Layout{Decimals: 2, Mark: roll.Comma}, "[1.5 1.2 1000.25]"},
		{"1.5 1,200", roll.Layout{Decimals: 3, Round: true}, "thousands or decimals"},
		{"1.234 2.00 7", roll.Layout{Decimals: 3}, "thousands or decimals"},
		{"1.234 2.00 7", roll.Layout{Decimals: 3, Mark: roll.Point}, "[1.234 2 7]"},
		{"12,000 1,200 350", roll.Layout{Decimals: 4, Round: true}, "thousands or decimals"},
		{"12,000 1,200 350", roll.Layout{Decimals: 4, Mark: roll.Point}, "[12000 1200 350]"},
		{"12,000 1,200 350", roll.Layout{Decimals: 4, Mark: roll.Comma}, "[12 1.2 350]"},
		{"12,000 1,200 1,5", roll.Layout{Decimals: 4}, "thousands or decimals"},
		{"12,000 1,200 0,500", roll.Layout{Decimals: 4, Mark: roll.Comma}, "[12 1.2 0.5]"},
		{"25,000 25,000 350 1234,567", roll.Layout{Decimals: 3}, "thousands or decimals"},
		{"25,000 25,000 12,000 1234,567 2345,678", roll.Layout{Decimals: 3}, "thousands or decimals"},
		{"12.345 7.891 12.000 350 1.20", roll.Layout{Decimals: 3}, "thousands or decimals"},
		{"12.345 7.891 1.25 3.5", roll.Layout{Decimals: 3, Mark: roll.Point}, "[12.345 7.891 1.25 3.5]"},
		{"12.345 7.891 0.5", roll.Layout{Decimals: 3, Mark: roll.Point}, "[12.345 7.891 0.5]"},
		{"25,000 12,000 1'234,567", roll.Layout{Decimals: 3, Mark: roll.Comma}, "[25 12 1234.567]"},
		{"12,000 1,5", roll.Layout{Decimals: 4, Mark: roll.Point}, "does not have the decimal mark"},
		{"0.125 1.9949", roll.Layout{Decimals: 2}, "more than 2 decimals"},
		{"0.125 1.9949", roll.Layout{Decimals: 2, Round: true}, "[0.13 1.99]"},
		{"0.004", roll.Layout{Decimals: 2, Round: true}, "is 0 when it is rounded"},
		{"2000000000.5", roll.Layout{Decimals: 6}, "above the limit"},
	} {
		var rows [][]string
		for i, weight := range strings.Fields(test.weights) {
			rows = append(rows, []string{fmt.Sprint("Flat ", i), weight})
		}
		test.layout.Name, test.layout.Weight = 1, 2
		voters, err := roll.NewSheet(rows).Read(test.layout)
		var weights []string
		for _, v := range voters {
			weights = append(weights, count.Format(v.Weight, test.layout.Decimals))
		}
		if got := fmt.Sprint(weights, err); !strings.Contains(got, test.want) {
			t.Errorf("%s gives %s, want %s", test.weights, got, test.want)
		}
	}
}

// readWithNoFlag returns a file's weights and its problems, as text.
func readWithNoFlag(t *testing.T, separator, weights string) string {
	t.Helper()
	file := "name" + separator + "weight\n"
	for i, weight := range strings.Fields(weights) {
		file += fmt.Sprintf("Flat %d%s%q\n", i, separator, weight)
	}
	sheet, err := roll.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	voters, err := sheet.Read(roll.Layout{Header: true, Name: 1, Weight: 2, Decimals: 3})
	var read []string
	for _, v := range voters {
		read = append(read, count.Format(v.Weight, 3))
	}
	return fmt.Sprint(read, err)
}

func TestNoRowSettlesTheDecimalMarkOfAnother(t *testing.T) {
	const unclear = "thousands or decimals"
	for _, test := range []struct{ separator, weights, want string }{
		{",", "12.5 33.333 33.333 20.834", unclear},
		{";", "12.5 33.333 20.834", unclear},
		{"\t", "12,5 33,333 20,834", unclear},
		{",", "1.25 1.125 2.375 3 4", unclear},
		{";", "1,125 1,375 1,25", unclear},
		{",", "12.5 3.25 33.333 20.834 1.125 120", unclear},
		{",", "1234.567 2500.125 10.500 20.000 35.250 100.000", unclear},
		{",", "12.345 7.891 23.456 1.23 4.56", unclear},
		{",", "0.75 1.200", unclear},
		{",", "1,200 2,400 350 3,600", `row 2: the weight "1,200" could be thousands or decimals (the first of 3 such rows)`},
		{",", "0.125 1234.567 1.5 1,200.5 1,200,000", "[0.125 1234.567 1.5 1200.5 1200000]"},
		{",", "25,000 25,000 350 1234,567", unclear},
		{";", "25,000 25,000 1234,567", unclear},
		{",", "25.000 25.000 1234.567", unclear},
		{",", "12,345 7,891 1234,567", unclear},
		{"\t", "12,345 7,891 1,23", unclear},
		{",", "12.345 7.891 350 1.2", unclear},
		{",", "25,000 350 1234,567", unclear},
		{",", "25,000 12,000 350 1234,567 2345,678", unclear},
		{",", "12,345 7,891 23,456 350 1234,567 2345,678", unclear},
		{",", "12.345 7.891 12.000 350 1.20 3.40", unclear},
		{",", "25.000 25.000 25.000 25.000 25.000 1234.567 2345.678", unclear},
	} {
		if got := readWithNoFlag(t, test.separator, test.weights); !strings.Contains(got, test.want) || strings.Contains(got, " more)") {
			t.Errorf("%s between %q gives %s, want %s", test.weights, test.separator, got, test.want)
		}
	}
}
