package cli

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"reflect"
	"slices"

	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// partSize bounds how much of a standing roll's text is read at once. A part takes some fifteen times that in memory.
const partSize = 8 << 20

// readList reads a standing roll's first members. The view is of the first part, which is all but a very long file.
func (r *rollSource) readList(partSize int) (*roll.List, rollView, error) {
	var first *rollView
	parts := func(take func(roll.Roll, roll.Form) error) error {
		return r.eachPart(partSize, func(v rollView) error {
			if first == nil {
				first = new(v)
				first.Roll = v.Roll.MayBeTotals()
			}
			if v.Columns.Decimals = first.Columns.Decimals; !reflect.DeepEqual(v.Columns, first.Columns) {
				return usagef("%s is too long for its columns to be guessed: name them, as with --email-column", r.Roll)
			}
			if chosen := r.WeightDecimals; chosen.Given { // which members who join later may need
				if err := v.rescale(counting.Decimals(chosen.Number)); err != nil {
					return err
				}
			}
			return take(v.Roll, v.Form)
		})
	}
	list, err := roll.NewList(parts, r.Decisions)
	if is[roll.Problems](err) && !is[usageError](err) {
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
	headings, err := text.ReadBytes('\n')
	for rowsAbove := 0; err == nil; {
		rows, readErr := text.Peek(size)
		if readErr == nil {
			rows = rows[:roll.EndOfRows(rows)]
		} else if !errors.Is(readErr, io.EOF) {
			return readErr
		} else if len(bytes.TrimSpace(rows)) == 0 {
			return nil
		}
		var v rollView
		if v, err = r.readPart(slices.Concat(headings, rows), rowsAbove); err == nil {
			rowsAbove = v.Roll[len(v.Roll)-1].Row - 1
			text.Discard(len(rows)) // they are in its buffer
			err = take(v)
		}
	}
	return err
}

func (r *rollSource) readPart(text []byte, rowsAbove int) (rollView, error) {
	errUntidy := usagef("%s is long, so it must be CSV in UTF-8, with headings in its first line and no rows to skip", r.Roll)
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
