package lockfile

import (
	"os"

	"golang.org/x/sys/windows"
)

// take opens the file and shares it with nobody, which is the lock.
func take(path string) (*os.File, error) {
	return open(path, windows.GENERIC_READ|windows.GENERIC_WRITE, 0, windows.OPEN_ALWAYS)
}

func open(path string, access, sharing, creation uint32) (*os.File, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	handle, err := windows.CreateFile(name, access, sharing, nil, creation, windows.FILE_ATTRIBUTE_NORMAL, 0)
	if err == windows.ERROR_SHARING_VIOLATION {
		return nil, errTaken
	}
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

func release(file *os.File) {
	file.Close()
	os.Remove(file.Name()) // which fails if the next holder has it already
}

const allButWriting = windows.FILE_SHARE_READ | windows.FILE_SHARE_DELETE

// Hold keeps [IsHeld] true until the file is closed, by letting nobody write to it. It returns nil if the file cannot be opened.
func Hold(path string) *os.File {
	file, _ := open(path, windows.GENERIC_READ, allButWriting, windows.OPEN_EXISTING)
	return file
}

func isKeptOpen(path string) bool {
	file, err := open(path, windows.GENERIC_WRITE, allButWriting|windows.FILE_SHARE_WRITE, windows.OPEN_EXISTING)
	if err == nil {
		file.Close()
	}
	return err == errTaken
}
