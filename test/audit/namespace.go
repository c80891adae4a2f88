package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"time"
)

// All offices create, move and remove the entries below poolDirectory. An entry's name is its permanent ID and a
// suffix that changes with each move. In claimDirectory, offices race to create the same names.
const (
	poolDirectory  = "pool"
	claimDirectory = "claims"
	maximumDepth   = 4
)

func generatePoolPath(directory, id string) string {
	return fmt.Sprintf("%s/%s-%06x", directory, id, rand.N(1<<24))
}

// getPoolID returns the ID in the path of a pool entry, and "" for other paths.
func getPoolID(name string) string {
	if !strings.HasPrefix(name, poolDirectory+"/") {
		return ""
	}
	id, _, _ := strings.Cut(path.Base(name), "-")
	return id
}

// pickDirectory descends from the pool's root at random, and returns a directory with the paths of its files.
func (s *session) pickDirectory() (directory string, files []string, err error) {
	directory = poolDirectory
	for depth := 1 + rand.N(maximumDepth); ; depth-- {
		entries, err := s.listDirectory(directory)
		children := map[bool][]string{}
		for _, entry := range entries {
			if !isConflictCopy(entry.Name()) {
				children[entry.IsDir()] = append(children[entry.IsDir()], path.Join(directory, entry.Name()))
			}
		}
		if err != nil || depth == 0 || len(children[true]) == 0 || rand.N(6) == 0 {
			return directory, children[false], err
		}
		directory = pickElement(children[true])
	}
}

func pickElement[T any](elements []T) T { return elements[rand.N(len(elements))] }

func (s *session) changeNamespace() error {
	directory, files, err := s.pickDirectory()
	if err != nil {
		return err
	}
	id := generateID()
	s.identity.Path = generatePoolPath(directory, id)
	switch percentile := rand.N(100); {
	case percentile < 6:
		e := s.beginEvent(kindMkdir)
		e.Content = id
		err = s.Mkdir(e.Path, 0o777)
		recordEvent(e, err)
		return err
	case percentile < 16 && directory != poolDirectory:
		return s.moveEntry(directory)
	case percentile < 20 && directory != poolDirectory:
		return s.removeEntry(directory)
	case percentile < 45 && len(files) > 0:
		return s.moveEntry(pickElement(files))
	case percentile < 55 && len(files) > 0:
		return s.removeEntry(pickElement(files))
	case percentile >= 70 && percentile < 80:
		return s.editNewFile(id)
	case percentile >= 80:
		s.identity.Path = fmt.Sprintf("%s/claim%d.dat", claimDirectory, getTime()/(2*time.Second))
	}
	return s.createFile(id)
}

// editNewFile creates a file and keeps saving it through one handle, while others move it and its directories.
func (s *session) editNewFile(id string) error {
	err := s.recordSave(id, func(data []byte) (err error) {
		if s.handle, err = s.openFileWithMode(s.identity.Path, os.O_RDWR|os.O_CREATE|os.O_EXCL, s.mode); err != nil {
			return err
		}
		recordEvent(s.beginEvent(kindOpen), nil)
		return s.overwriteFile(data)
	})
	defer s.closeHandle()
	for remaining := rand.N(6); remaining > 0 && err == nil; remaining-- {
		time.Sleep(rand.N(4 * time.Second))
		err = s.recordSave(generateID(), s.overwriteFile)
	}
	return err
}

func (s *session) moveEntry(source string) error {
	directory, _, err := s.pickDirectory()
	if err != nil || strings.HasPrefix(directory, source) {
		return err
	}
	e := s.beginEvent(kindRename)
	e.Path, e.Content, e.Target = source, getPoolID(source), generatePoolPath(directory, getPoolID(source))
	err = s.Rename(source, e.Target)
	recordEvent(e, err)
	return err
}

func (s *session) removeEntry(name string) error {
	e := s.beginEvent(kindUnlink)
	e.Path, e.Content = name, getPoolID(name)
	recordEvent(e, nil)
	err := s.Remove(name)
	e.Kind = kindRemove
	recordEvent(e, err)
	return err
}
