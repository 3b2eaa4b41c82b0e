package pollcmd

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"reflect"
	"slices"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// readAtOnce bounds how much of a standing roll's text is being read, whole or in parts. Its rows take many times that in memory.
const readAtOnce, partsAtOnce = 8 << 20, 4

// readList reads a standing roll's first members. The view is of the first part, which is all but a very long file.
func (r *rollSource) readList(atOnce int) (*roll.List, rollView, error) {
	var first *rollView
	parts := func(take func(roll.Roll, roll.Form) error) error {
		return r.eachPart(atOnce, func(v rollView) error {
			if first == nil {
				first = new(v)
				first.Roll = v.Roll.MayBeTotals()
			}
			v.Columns.Decimals, v.Columns.Mark = first.Columns.Decimals, first.Columns.Mark
			if v.Columns.ByFirstRow, first.Columns.ByFirstRow = nil, nil; !reflect.DeepEqual(v.Columns, first.Columns) {
				return command.Usagef("%s is too long for its columns to be guessed: name them, as with --email-column", r.Roll)
			}
			if chosen := r.WeightDecimals; chosen.Given { // which members who join later may need
				if err := v.rescale(counting.Decimals(chosen.Number)); err != nil {
					return err
				}
			}
			return take(v.Roll, v.Form)
		})
	}
	list, err := roll.NewList(parts, r.decided())
	if command.Is[roll.Problems](err) && !command.Is[command.UsageError](err) {
		err = r.refusal(err, "")
	}
	if err != nil {
		return nil, rollView{}, err
	}
	return list, *first, nil
}

func (r *rollSource) eachPart(size int, take func(rollView) error) error {
	file, err := os.Open(r.Roll)
	if err != nil {
		return err
	}
	defer file.Close()
	text := bufio.NewReaderSize(file, size)
	if start, err := text.Peek(size); err != nil || roll.IsWorkbook(start) {
		v, err := r.read()
		if err != nil {
			return err
		}
		return take(v)
	}
	return inOrder(partsAtOnce, r.parts(text, size/partsAtOnce), take)
}

// parts gives the work of reading each, under the file's first line.
func (r *rollSource) parts(text *bufio.Reader, size int) iter.Seq[func() (rollView, error)] {
	return func(yield func(func() (rollView, error)) bool) {
		headings, err := text.ReadBytes('\n')
		for rowsAbove := 0; err == nil; {
			var rows []byte
			var count int
			if rows, err = text.Peek(size); err == nil {
				rows, count = roll.WholeRows(rows)
			} else if len(bytes.TrimSpace(rows)) == 0 {
				break
			}
			part, above := slices.Concat(headings, rows), rowsAbove
			if !yield(func() (rollView, error) { return r.readPart(part, above) }) {
				return
			}
			rowsAbove += count
			text.Discard(len(rows)) // they are in its buffer
		}
		if !errors.Is(err, io.EOF) || !bytes.HasSuffix(headings, []byte("\n")) {
			yield(func() (rollView, error) { return rollView{}, fmt.Errorf("reading the lines of %s: %w", r.Roll, err) })
		}
	}
}

func (r *rollSource) readPart(text []byte, rowsAbove int) (rollView, error) {
	errUntidy := command.Usagef("%s is long, so it must be CSV in UTF-8, with headings in its first line and no rows to skip", r.Roll)
	sheet, err := roll.Parse(text)
	if problems, ok := errors.AsType[roll.Problems](err); ok {
		problems[0].Row += rowsAbove
		return rollView{}, r.refusal(problems, "")
	}
	if sheet.Encoding != roll.UTF8 || r.SkipBadRows {
		return rollView{}, errUntidy
	}
	for i := range sheet.Rows {
		sheet.Rows[i].Number += rowsAbove
	}
	v, err := r.readSheet(sheet)
	if err == nil && (!v.Columns.Header || sheet.Rows[0].Number != rowsAbove+1) {
		err = errUntidy
	}
	return v, err
}

// longFile is a number of lines that one sheet can still hold.
const longFile = 1_000_000

// readWhole holds all of a file's members in memory. It reads a file of more than so many lines in parts.
func (r *rollSource) readWhole(lines int) (rollView, error) {
	data, err := os.ReadFile(r.Roll)
	if err != nil {
		return rollView{}, err
	}
	if bytes.Count(data, []byte("\n")) <= lines {
		return r.readData(data)
	}
	list, v, err := r.readList(readAtOnce)
	if err != nil {
		return v, err
	}
	v.Roll, v.Form, v.Voters = make(roll.Roll, 0, list.Size), list.Form, list.Size
	err = list.Each(func(_ uint32, member roll.Voter) error {
		v.Roll = append(v.Roll, member)
		return nil
	})
	v.TotalWeight, v.NoAddress, v.Distinctive = v.weighed(v.Roll.Weight()), len(v.Roll)-outbox.Addressed(v.Roll), v.Roll.Distinctive()
	return v, err
}
