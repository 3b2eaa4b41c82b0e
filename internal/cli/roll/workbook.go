package roll

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"path"
	"strconv"
	"strings"
)

// This file reads the little of XLSX (ECMA-376) that a roll needs. The usual library
// would cost every node 1.7 MB at its start, since the nodes are this same binary.

// Limits on a workbook, against one that unpacks to a vast size.
const (
	maxPart    = 128 << 20
	maxColumns = 256
	maxCells   = 8 << 20
)

var errWorkbook = errors.New("malformed workbook")

// A richText is plain, or in runs of different styles.
type richText struct {
	Plain string   `xml:"t"`
	Runs  []string `xml:"r>t"`
}

func (t richText) String() string { return t.Plain + strings.Join(t.Runs, "") }

type workbookCell struct {
	Place  string   `xml:"r,attr"`
	Type   string   `xml:"t,attr"`
	Value  string   `xml:"v"`
	Inline richText `xml:"is"`
}

// parseWorkbook reads the first sheet that is not hidden. A formula gives the value that was saved with it.
func parseWorkbook(data []byte) (*Sheet, error) {
	sheet, err := readWorkbook(data)
	if err != nil {
		return nil, refuse(0, saveAsCSV, "this workbook is damaged, too large, or not of the kind XLSX")
	}
	return sheet, nil
}

func readWorkbook(data []byte) (*Sheet, error) {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	name, err := firstSheet(archive)
	if err != nil {
		return nil, err
	}
	var shared struct {
		Texts []richText `xml:"si"`
	}
	err = readPart(archive, "xl/sharedStrings.xml", &shared)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var content struct {
		Rows []struct {
			Number int            `xml:"r,attr"`
			Cells  []workbookCell `xml:"c"`
		} `xml:"sheetData>row"`
	}
	if err := readPart(archive, name, &content); err != nil {
		return nil, err
	}
	sheet, number, total := new(Sheet), 0, 0
	for _, row := range content.Rows {
		cells, err := placeCells(row.Cells, shared.Texts)
		number, total = max(row.Number, number+1), total+len(cells)
		if err != nil || total > maxCells {
			return nil, errWorkbook
		}
		sheet.add(number, cells)
	}
	sheet.widenFirst()
	return sheet, nil
}

func firstSheet(archive *zip.Reader) (string, error) {
	var book struct {
		Sheets []struct {
			State string `xml:"state,attr"`
			Link  string `xml:"id,attr"`
		} `xml:"sheets>sheet"`
	}
	var links struct {
		All []struct {
			ID     string `xml:"Id,attr"`
			Target string `xml:"Target,attr"`
		} `xml:"Relationship"`
	}
	err := errors.Join(readPart(archive, "xl/workbook.xml", &book), readPart(archive, "xl/_rels/workbook.xml.rels", &links))
	if err != nil {
		return "", err
	}
	targets := map[string]string{}
	for _, link := range links.All {
		targets[link.ID] = link.Target
	}
	for _, sheet := range book.Sheets {
		switch target := targets[sheet.Link]; {
		case sheet.State != "" && sheet.State != "visible":
		case path.IsAbs(target):
			return target[1:], nil
		default:
			return path.Join("xl", target), nil
		}
	}
	return "", errWorkbook
}

func readPart(archive *zip.Reader, name string, into any) error {
	part, err := archive.Open(name)
	if err != nil {
		return err
	}
	defer part.Close()
	return xml.NewDecoder(io.LimitReader(part, maxPart)).Decode(into)
}

// placeCells puts each cell in its column, since a workbook leaves out empty ones.
func placeCells(stored []workbookCell, shared []richText) (cells []string, err error) {
	for _, cell := range stored {
		column := 0
		for _, letter := range strings.TrimRight(cell.Place, "0123456789") {
			column = min(26*column+int(letter-'A'+1), maxColumns+1)
		}
		text := cell.Value
		switch cell.Type {
		case "inlineStr":
			text = cell.Inline.String()
		case "s":
			index, err := strconv.Atoi(text)
			if err != nil || index < 0 || index >= len(shared) {
				return nil, errWorkbook
			}
			text = shared[index].String()
		}
		if column <= maxColumns && len(cells) < maxColumns {
			cells = append(cells, make([]string, max(0, column-1-len(cells)))...)
			cells = append(cells, text)
		}
	}
	return cells, nil
}
